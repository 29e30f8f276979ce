#include "journal/storage/log_size_file.h"

#include <fcntl.h>

#include <sstream>

#include "base/hash.h"
#include "journal/storage/file_disk.h"

namespace lomond::journal {
namespace {

constexpr std::string_view kLogSizeFileName = "log-sizes";
constexpr int kLogSizeFormatVersion = 1;

using LogSizes = std::array<std::uint64_t, kLogFiles.size()>;

// The line has a constant size, so it is overwritten in place, within one sector.
std::string format_log_sizes(const LogSizes& sizes) {
  const std::string text = fmt::format("{} {:016x} {:016x}", kLogSizeFormatVersion, sizes[0], sizes[1]);
  return fmt::format("{} {:016x}\n", text, hash_bytes(to_bytes(text)));
}

LogSizes read_log_sizes(const Path& directory) {
  if (!std::filesystem::exists(directory / kLogSizeFileName)) return {};
  const std::string content = read_file(directory / kLogSizeFileName);
  LogSizes sizes{};
  int version = 0;
  std::istringstream(content) >> version >> std::hex >> sizes[0] >> sizes[1];
  return content.starts_with(format_log_sizes(sizes)) ? sizes : LogSizes{};
}

}  // namespace

LogSizeFile::LogSizeFile(const Path& directory)
    : path_(directory / kLogSizeFileName), file_(open_file(path_, O_WRONLY | O_CREAT | O_DSYNC)) {}

void LogSizeFile::raise_size(FileId log_file, std::uint64_t size) {
  if (size <= sizes_.at(log_file)) return;
  sizes_[log_file] = size;
  write_sizes();
}

void LogSizeFile::clear_sizes() {
  sizes_ = {};
  write_sizes();
}

void LogSizeFile::write_sizes() { write_at_offset(file_, path_, 0, to_bytes(format_log_sizes(sizes_))); }

bool is_log_shorter_than_recorded(const Path& directory) {
  const LogSizes sizes = read_log_sizes(directory);
  return std::ranges::any_of(kLogFiles, [&](FileId file) {
    std::error_code error;
    const std::uint64_t size = file_size(directory / kFileNames[file], error);
    // A replica may have started meanwhile, and emptied the log.
    return !error && size < sizes[file] && size < read_log_sizes(directory)[file];
  });
}

}  // namespace lomond::journal
