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

// A large data file would contain a short text by chance.
bool contains_text(const BuildArchive& archive, std::string_view text) {
  return std::ranges::any_of(archive.files, [&](const auto& file) {
    const auto& [path, content] = file;
    return (content.size() <= kMaxConfigurationFileSize || is_elf_image(content) || is_code_path(path)) &&
           content.find(text) != content.npos;
  });
}

// Imports find the copy of a module, so that counts only if its file name occurs.
std::vector<Path> list_data_files(const BuildArchive& archive) {
  std::vector<Path> paths;
  std::ranges::copy_if(archive.files | std::views::keys, std::back_inserter(paths), [&](const Path& path) {
    return is_redirectable(archive, path) && (!is_code_path(path) || contains_text(archive, path.filename().native()));
  });
  return paths;
}

// Redirection makes every path lookup slower, so a strategy that only uses its own location does without it.
bool needs_redirection(const BuildArchive& archive) {
  if (archive.version < 8) return !list_data_files(archive).empty();
  return archive.uses_original_paths || std::ranges::any_of(archive.files | std::views::keys, [&](const Path& path) {
           return is_shared_data_file(archive, path);
         });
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

bool can_spell_original_path(const BuildArchive& archive, const std::set<Path>& parameters) {
  std::set<std::string> texts;
  for (const Path& path : list_data_files(archive)) texts.insert("/" + path.relative_path().begin()->string());
  if (!texts.empty()) texts.insert({"environ", "getenv", "expandvars", "expanduser", "home()", "~/"});
  return std::ranges::any_of(texts, [&](const std::string& text) {
    const auto has_text = [&](const Path& parameter) { return parameter.native().find(text) != text.npos; };
    return contains_text(archive, text) || std::ranges::any_of(parameters, has_text);
  });
}

bool needs_private_construction(const BuildArchive& archive) {
  return !needs_redirection(archive) && !list_data_files(archive).empty();
}

bool has_used_original(const BuildArchive& archive, const LoadTrace& trace) {
  using enum TraceKind;
  return std::ranges::any_of(std::array{kRead, kChanged, kExamined, kListed}, [&](TraceKind kind) {
    return std::ranges::any_of(list_trace_paths(trace, kind), [&](const Path& path) {
      return is_redirectable(archive, path) || archive.listed_directories.contains(path);
    });
  });
}

void redirect_original_paths(const BuildArchive& archive, const PrivateDirectory& directory, const AccessGuard* guard) {
  if (!needs_redirection(archive)) {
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
