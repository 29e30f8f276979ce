#include "journal/directory/collected_copy.h"

#include "base/codec.h"
#include "journal/directory/journal_directory.h"
#include "journal/storage/file_disk.h"

namespace lomond {

using namespace journal;

void write_collected_manifest(const Path& journal_directory) {
  FileDisk disk(journal_directory / kLocalDirectoryName);
  DiskScanner scanner(PayloadVerification::kNone);
  scanner.scan_files(disk);
  Manifest manifest{.segment_file_size = scanner.get_segment_file_size()};
  for (const std::string& stream : scanner.list_streams())
    manifest.entries.push_back({stream, 0, scanner.get_segment_state(stream)});
  Bytes content;
  append_frame(content, encode_value(manifest), encode_payload_identity(disk));
  disk.flush_segments();
  disk.replace_manifest(content);
}

bool has_collected_manifest(const Path& journal_directory) {
  return FileDisk(journal_directory / kLocalDirectoryName).get_size(kManifestFile) > 0;
}

bool needs_collected_manifest(const Path& journal_directory) {
  return FileDisk(journal_directory / kLocalDirectoryName).get_identity() != 0;
}

}  // namespace lomond
