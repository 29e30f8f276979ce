#include "io/seccomp/file_observer.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

namespace lomond {
namespace {

class FileObserver final : public PathListener {
 public:
  FileObserver(int output_descriptor, std::vector<std::string> ignored_prefixes)
      : PathListener(false), output_descriptor_(output_descriptor), ignored_prefixes_(std::move(ignored_prefixes)) {}

 private:
  // A record has the use, '.' for a relative path or a space, the modification time if any, the path and a null byte.
  std::optional<long> handle_call(const seccomp_notif&, std::span<const PathAccess> accesses) override {
    for (const PathAccess& access : accesses) {
      const auto is_prefix = [&](const std::string& prefix) { return access.path.starts_with(prefix); };
      if (std::ranges::any_of(ignored_prefixes_, is_prefix)) continue;
      const bool is_relative = access.working_directory == working_directory_;
      char* end = fmt::format_to(record_.data(), "{}{}", static_cast<char>(access.use), is_relative ? '.' : ' ');
      if (const auto time = read_modification_time(access.path.data())) end = fmt::format_to(end, "{}", *time);
      end = fmt::format_to(end, "{}{}", access.path, '\0');
      if (write(output_descriptor_, record_.data(), end - record_.data()) != end - record_.data()) std::abort();
    }
    return std::nullopt;
  }

  int output_descriptor_;
  std::vector<std::string> ignored_prefixes_;
  std::string working_directory_ = [] {
    std::error_code ignored;
    return std::filesystem::current_path(ignored).string();
  }();
  std::array<char, kMaxAccessPathSize + 32> record_{};
};

}  // namespace

std::optional<std::int64_t> read_modification_time(const char* path) {
  struct stat status{};
  if (stat(path, &status) != 0) return std::nullopt;
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

void observe_file_accesses(int output_descriptor, std::vector<std::string> ignored_prefixes) {
  PathListener::start_listener(std::make_unique<FileObserver>(output_descriptor, std::move(ignored_prefixes)));
}

std::vector<FileAccess> decode_file_accesses(std::string_view records) {
  std::vector<FileAccess> accesses;
  for (const auto range : std::views::split(records, '\0')) {
    const std::string_view record(range.begin(), range.end());
    const std::size_t path_offset = record.find('/');
    if (path_offset == record.npos) continue;
    accesses.push_back({static_cast<FileUse>(record[0]), record[1] == '.', std::nullopt, record.substr(path_offset)});
    if (path_offset > 2) accesses.back().modification_time = std::strtoll(&record[2], nullptr, 10);
  }
  return accesses;
}

}  // namespace lomond
