#include "strategy_package/absolute_paths.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/error.h"
#include "io/seccomp/file_redirector.h"
#include "runtime/strategy/error_recording.h"
#include "runtime/stream/halt_error.h"
#include "strategy_package/elf_library.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxConfigurationFileSize = 1 << 20;

// The loader itself substitutes the copies of the entry and the libraries.
bool is_redirectable(const BuildArchive& archive, const Path& path) {
  const auto file = archive.files.find(path);
  return file != archive.files.end() && path != archive.entry_path && !is_shared_library(path, file->second);
}

bool has_data_file_within(const BuildArchive& archive, const Path& directory) {
  return std::ranges::any_of(archive.files | std::views::keys, [&](const Path& path) {
    return is_within(path, directory) && is_redirectable(archive, path) && !is_code_path(path);
  });
}

// Searches the snapshot's files and the parameters. A large data file would contain a short text by chance.
bool contains_text(const BuildArchive& archive, const StrategyConfig& config, std::string_view part,
                   bool searches_large_data) {
  const auto is_in_file = [&](const auto& file) {
    const auto& [path, content] = file;
    const bool is_large_data = content.size() > kMaxConfigurationFileSize && !is_elf_image(content);
    return (searches_large_data || !is_large_data || is_code_path(path)) && content.find(part) != content.npos;
  };
  return std::ranges::any_of(archive.files, is_in_file) ||
         std::ranges::any_of(config.parameters, [&](const Parameter& parameter) {
           const auto* text = std::get_if<std::string>(&parameter.value);
           return text != nullptr && text->find(part) != text->npos;
         });
}

// Whether a path from the working directory or from the code's location is likely to lead to `path`.
bool is_near_strategy(const BuildArchive& archive, const Path& path) {
  if (!archive.working_directory.empty() && is_within(path, archive.working_directory)) return true;
  return archive.is_location_dependent && std::ranges::any_of(archive.files, [&](const auto& file) {
           const bool is_code = is_code_path(file.first) || is_elf_image(file.second);
           return is_code && is_within(path, file.first.parent_path().parent_path());
         });
}

// Redirection makes every path lookup slower, so a strategy that only uses its own location does without it. No
// construction shows the paths of callbacks, so this searches the text for them.
bool needs_redirection(const BuildArchive& archive, const StrategyConfig& config) {
  if (archive.uses_original_paths) return true;
  std::vector<Path> paths;
  for (const auto& [path, content] : archive.files) {
    if (!is_redirectable(archive, path)) continue;
    if (is_shared_data_file(archive, path)) return true;
    // Imports find the copy of a module.
    if (!is_code_path(path) || contains_text(archive, config, path.filename().native(), false)) paths.push_back(path);
  }
  for (const auto& [link, target] : archive.links) {
    if (has_data_file_within(archive, target)) paths.push_back(link);
  }
  std::set<std::string> prefixes;
  for (const Path& path : paths) {
    if (!is_near_strategy(archive, path)) return true;
    prefixes.insert("/" + path.relative_path().begin()->string());
  }
  constexpr std::array kEnvironmentNames{"environ", "getenv", "expandvars", "expanduser", "home()", "~/"};
  const auto contains_prefix = [&](const std::string& prefix) { return contains_text(archive, config, prefix, true); };
  const auto contains_name = [&](const char* name) { return contains_text(archive, config, name, false); };
  return std::ranges::any_of(prefixes, contains_prefix) ||
         (!paths.empty() && std::ranges::any_of(kEnvironmentNames, contains_name));
}

void exit_for_changed_program(std::string_view path) {
  const InfrastructureError error(
      "the strategy executes {} by its absolute path, and that is missing or differs from its snapshot; restore it, or "
      "execute it relative to the strategy's own location",
      path);
  record_infrastructure_error(error);
  exit_with_error(error.what());
}

}  // namespace

bool needs_private_construction(const BuildArchive& archive, const StrategyConfig& config) {
  return has_data_file_within(archive, "/") && !needs_redirection(archive, config);
}

bool has_used_original(const BuildArchive& archive, const LoadTrace& trace) {
  using enum TraceKind;
  return std::ranges::any_of(std::array{kRead, kChanged, kExamined, kListed}, [&](TraceKind kind) {
    return std::ranges::any_of(list_trace_paths(trace, kind), [&](const Path& path) {
      return is_redirectable(archive, path) || archive.listed_directories.contains(path);
    });
  });
}

void redirect_original_paths(const BuildArchive& archive, const StrategyConfig& config,
                             const PrivateDirectory& directory, const AccessGuard* guard) {
  if (!needs_redirection(archive, config)) {
    if (guard != nullptr) redirect_files({}, guard);
    return;
  }
  FileRedirections redirections{.root = directory.get_root(),
                                .shared_copies = directory.list_shared_files(),
                                .on_changed_program = exit_for_changed_program};
  for (const auto& [path, content] : archive.files) {
    if (!is_redirectable(archive, path)) continue;
    redirections.files.insert(path);
    if (archive.statuses.contains(path) && (archive.statuses.at(path).mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0)
      redirections.programs[path] = content;
    // An atomic update usually starts at this name.
    if (const Path temporary_path = Path(path).replace_extension(".tmp"); !has_path(temporary_path))
      redirections.files.insert(temporary_path);
    if (!content.starts_with("SQLite format 3")) continue;
    for (const char* suffix : {"-journal", "-shm", "-wal"}) redirections.files.insert(path.native() + suffix);
  }
  for (const auto& [link, target] : archive.links) {
    if (archive.has_file_within(target)) redirections.links[link] = target;
  }
  redirections.listed_directories.insert(archive.listed_directories.begin(), archive.listed_directories.end());
  redirect_files(std::move(redirections), guard);
}

}  // namespace lomond
