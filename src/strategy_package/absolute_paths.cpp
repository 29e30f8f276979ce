#include "strategy_package/absolute_paths.h"

#include <algorithm>
#include <array>

#include "strategy_package/elf_library.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxConfigurationFileSize = 1 << 20;

// The code, the small data files and the parameters.
class StrategyText {
 public:
  StrategyText(const BuildArchive& archive, const StrategyConfig& config) {
    for (const auto& [path, content] : archive.files) {
      if (is_code_path(path) || is_elf_image(content) || content.size() <= kMaxConfigurationFileSize)
        texts_.push_back(content);
    }
    for (const Parameter& parameter : config.parameters) {
      if (const auto* text = std::get_if<std::string>(&parameter.value)) texts_.emplace_back(*text);
    }
  }

  bool contains(const std::string& part) {
    const auto [entry, is_new] = results_.try_emplace(part);
    if (is_new)
      entry->second = std::ranges::any_of(texts_, [&](std::string_view text) { return text.find(part) != text.npos; });
    return entry->second;
  }

 private:
  std::vector<std::string_view> texts_;
  std::map<std::string, bool> results_;
};

// Redirection makes every path lookup slower, so a strategy that only uses its own location does without it.
bool can_name_original(const BuildArchive& archive, const Path& path, StrategyText& text) {
  constexpr std::array kEnvironmentNames{"environ", "getenv", "expandvars", "expanduser", "home()", "~/"};
  if (is_code_path(path) && !text.contains(path.filename())) return false;  // Imports find the copy.
  if (!archive.is_location_dependent && archive.working_directory.empty()) return true;
  return text.contains("/" + path.relative_path().begin()->string()) ||
         std::ranges::any_of(kEnvironmentNames, [&](const char* name) { return text.contains(name); });
}

}  // namespace

void redirect_original_paths(const BuildArchive& archive, const StrategyConfig& config,
                             const PrivateDirectory& directory, const AccessGuard* guard) {
  StrategyText text(archive, config);
  FileRedirections redirections;
  bool is_needed = false;
  const auto add_path = [&](const Path& path) {
    redirections[path] = directory.get_copy_path(path);
    is_needed = is_needed || can_name_original(archive, path, text);
    for (const auto& [link, target] : archive.links) {
      if (!is_within(path, target)) continue;
      redirections[link.native() + path.native().substr(target.native().size())] = directory.get_copy_path(path);
      is_needed = is_needed || can_name_original(archive, is_code_path(path) ? path : link, text);
    }
  };
  for (const auto& [path, content] : archive.files) {
    if (path != archive.entry_path && !is_elf_image(content)) add_path(path);
    if (!content.starts_with("SQLite format 3")) continue;
    for (const char* suffix : {"-journal", "-shm", "-wal"}) add_path(path.native() + suffix);
  }
  std::ranges::for_each(archive.listed_directories, add_path);
  const std::vector<Path> shared_paths = directory.list_shared_data_files();
  if (is_needed || !shared_paths.empty()) return redirect_files(std::move(redirections), shared_paths, guard);
  if (guard != nullptr) redirect_files({}, {}, guard);
}

}  // namespace lomond
