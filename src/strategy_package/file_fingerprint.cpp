#include "strategy_package/file_fingerprint.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "base/hash.h"

namespace lomond {
namespace {

// Returns 0 after an error. A mapping would raise SIGBUS if another process truncated the file.
std::uint64_t hash_file_content(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  std::array<char, 8 << 10> buffer;
  for (std::uint64_t hash = 0;;) {
    const ssize_t size = read(file.get(), buffer.data(), buffer.size());
    if (size <= 0) return size == 0 ? hash : 0;
    hash = hash_bytes(to_bytes(std::string_view(buffer.data(), size)), hash);
  }
}

}  // namespace

FileFingerprint read_file_fingerprint(const Path& path, std::size_t max_size) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  const std::string text = fmt::format("{} {} {}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  const bool is_read = status.st_size > 0 && static_cast<std::size_t>(status.st_size) <= max_size;
  return {hash_bytes(to_bytes(text)), is_read ? hash_file_content(path) : 0};
}

std::string encode_file_fingerprint(const FileFingerprint& fingerprint) {
  return fmt::format("{:016x}{:016x}", fingerprint.status_hash, fingerprint.content_hash);
}

std::optional<FileFingerprint> decode_file_fingerprint(std::string_view text) {
  if (text.size() != FileFingerprint::kEncodedSize) return std::nullopt;
  const auto parse_hash = [](std::string_view digits, std::uint64_t& hash) {
    return std::from_chars(digits.begin(), digits.end(), hash, 16).ptr == digits.end();
  };
  FileFingerprint result;
  const bool is_valid = parse_hash(text.substr(0, text.size() / 2), result.status_hash) &&
                        parse_hash(text.substr(text.size() / 2), result.content_hash);
  return is_valid ? std::optional(result) : std::nullopt;
}

}  // namespace lomond
