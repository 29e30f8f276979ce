#include "journal/storage/log_size_file.h"

#include <fcntl.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "base/hash.h"
#include "journal/storage/file_disk.h"

namespace lomond::journal {
namespace {

constexpr std::string_view kLogSizeFileName = "log-sizes";
constexpr int kLogSizeFormatVersion = 1;

// The line has a constant size, so it is overwritten in place, within one sector.
std::string format_log_extents(const LogExtents& extents) {
  std::string text = std::to_string(kLogSizeFormatVersion);
  for (const LogExtent& extent : extents) text += fmt::format(" {:016x} {:016x}", extent.size, extent.first_checksum);
  return fmt::format("{} {:016x}\n", text, hash_bytes(to_bytes(text)));
}

LogExtents read_log_extents(const Path& directory) {
  if (!std::filesystem::exists(directory / kLogSizeFileName)) return {};
  const std::string content = read_file(directory / kLogSizeFileName);
  std::istringstream line(content);
  int version = 0;
  line >> version >> std::hex;
  LogExtents extents{};
  for (LogExtent& extent : extents) line >> extent.size >> extent.first_checksum;
  return content.starts_with(format_log_extents(extents)) ? extents : LogExtents{};
}

bool has_other_first_frame(const Path& log_path, const LogExtent& extent) {
  std::uint64_t checksum = 0;
  return std::ifstream(log_path, std::ios::binary).read(reinterpret_cast<char*>(&checksum), sizeof(checksum)) &&
         extent.size > 0 && checksum != extent.first_checksum;
}

}  // namespace

LogSizeFile::LogSizeFile(const Path& directory)
    : path_(directory / kLogSizeFileName), file_(open_file(path_, O_WRONLY | O_CREAT | O_DSYNC)) {}

void LogSizeFile::record_write(FileId log_file, std::uint64_t offset, ByteSpan bytes) {
  LogExtent& extent = extents_.at(log_file);
  if (offset > 0 && offset + bytes.size() <= extent.size) return;
  extent.size = std::max<std::uint64_t>(extent.size, offset + bytes.size());
  if (offset == 0)
    std::memcpy(&extent.first_checksum, bytes.data(), std::min(bytes.size(), sizeof(extent.first_checksum)));
  write_sizes();
}

void LogSizeFile::clear_sizes() {
  extents_ = {};
  write_sizes();
}

void LogSizeFile::write_sizes() { write_at_offset(file_, path_, 0, to_bytes(format_log_extents(extents_))); }

bool is_log_shorter_than_recorded(const Path& directory) {
  const LogExtents extents = read_log_extents(directory);
  const auto is_shorter = [&](FileId file) {
    std::error_code error;
    const std::uint64_t size = file_size(directory / kFileNames[file], error);
    // A replica may have started meanwhile, and emptied the log.
    return !error && size < extents[file].size && size < read_log_extents(directory)[file].size;
  };
  const auto is_rewritten = [&](FileId file) {
    return has_other_first_frame(directory / kFileNames[file], extents[file]);
  };
  return std::ranges::any_of(kLogFiles, is_shorter) && std::ranges::none_of(kLogFiles, is_rewritten);
}

}  // namespace lomond::journal
