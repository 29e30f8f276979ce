#include "strategy_package/absolute_paths.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "io/seccomp/file_redirector.h"
#include "strategy_package/elf_library.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxConfigurationFileSize = 1 << 20;

// Searches the snapshot's files and the parameters. A large data file would contain a short text by chance.
class StrategyText {
 public:
  StrategyText(const BuildArchive& archive, const StrategyConfig& config) : archive_(archive), config_(config) {}

  bool contains(const std::string& part, bool searches_large_data = false) {
    const auto has_part = [&](std::string_view text) { return text.find(part) != text.npos; };
    const auto is_in_file = [&](const auto& file) {
      const auto& [path, content] = file;
      const bool is_large_data = content.size() > kMaxConfigurationFileSize && !is_elf_image(content);
      return (searches_large_data || !is_large_data || is_code_path(path)) && has_part(content);
    };
    const auto is_in_parameter = [&](const Parameter& parameter) {
      const auto* text = std::get_if<std::string>(&parameter.value);
      return text != nullptr && has_part(*text);
    };
    const auto [entry, is_new] = results_.try_emplace(part);
    if (is_new) {
      entry->second =
          std::ranges::any_of(config_.parameters, is_in_parameter) || std::ranges::any_of(archive_.files, is_in_file);
    }
    return entry->second;
  }

 private:
  const BuildArchive& archive_;
  const StrategyConfig& config_;
  std::map<std::string, bool> results_;
};

// Whether a path from the working directory or from the code's location is likely to lead to `path`.
bool is_near_strategy(const BuildArchive& archive, const Path& path) {
  if (!archive.working_directory.empty() && is_within(path, archive.working_directory)) return true;
  return archive.is_location_dependent && std::ranges::any_of(archive.files, [&](const auto& file) {
           const bool is_code = is_code_path(file.first) || is_elf_image(file.second);
           return is_code && is_within(path, file.first.parent_path().parent_path());
         });
}

// Redirection makes every path lookup slower, so a strategy that only uses its own location does without it.
bool can_name_original(const BuildArchive& archive, const Path& path, StrategyText& text) {
  constexpr std::array kEnvironmentNames{"environ", "getenv", "expandvars", "expanduser", "home()", "~/"};
  if (is_code_path(path) && !text.contains(path.filename())) return false;  // Imports find the copy.
  if (!is_near_strategy(archive, path)) return true;
  return text.contains("/" + path.relative_path().begin()->string(), true) ||
         std::ranges::any_of(kEnvironmentNames, [&](const char* name) { return text.contains(name); });
}

}  // namespace

void redirect_original_paths(const BuildArchive& archive, const StrategyConfig& config,
                             const PrivateDirectory& directory, const AccessGuard* guard) {
  StrategyText text(archive, config);
  FileRedirections redirections{.root = directory.get_root(), .shared_copies = directory.list_shared_data_files()};
  bool is_needed = !redirections.shared_copies.empty();
  for (const auto& [path, content] : archive.files) {
    if (path == archive.entry_path || is_elf_image(content)) continue;
    redirections.files.insert(path);
    is_needed = is_needed || can_name_original(archive, path, text);
    // An atomic update usually starts at this name.
    if (const Path temporary_path = Path(path).replace_extension(".tmp"); !has_path(temporary_path))
      redirections.files.insert(temporary_path);
    if (!content.starts_with("SQLite format 3")) continue;
    for (const char* suffix : {"-journal", "-shm", "-wal"}) redirections.files.insert(path.native() + suffix);
  }
  for (const auto& [link, target] : archive.links) {
    const auto is_data_file = [&](const Path& path) { return is_within(path, target) && !is_code_path(path); };
    if (archive.has_file_within(target)) redirections.links[link] = target;
    is_needed = is_needed || (std::ranges::any_of(archive.files | std::views::keys, is_data_file) &&
                              can_name_original(archive, link, text));
  }
  redirections.listed_directories.insert(archive.listed_directories.begin(), archive.listed_directories.end());
  if (is_needed || guard != nullptr) redirect_files(is_needed ? std::move(redirections) : FileRedirections(), guard);
}

}  // namespace lomond
