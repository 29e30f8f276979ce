#include "runtime/python_build.h"

#include <charconv>

#include "base/error.h"
#include "runtime/python_imports.h"

namespace lomond {
namespace {

constexpr std::string_view kScriptExtension = ".py";
constexpr std::string_view kPythonArchiveHeader = "lomond python build, version 1\n";
constexpr const char* kScriptEntryName = "<script>";

PythonBuild decode_python_build(std::string_view content, const Path& path) {
  if (!content.starts_with(kPythonArchiveHeader)) {
    throw InputError("{} is not a Python build of format version 1", path.string());
  }
  content.remove_prefix(kPythonArchiveHeader.size());
  PythonModules entries;
  while (!content.empty()) {
    const std::string_view line = content.substr(0, content.find('\n'));
    const std::string_view digits = line.substr(line.rfind(' ') + 1);
    std::size_t size = 0;
    const auto [end, status] = std::from_chars(digits.begin(), digits.end(), size);
    const std::size_t remaining_size = content.size() - line.size();
    if (status != std::errc() || end != digits.end() || remaining_size < 2 || size > remaining_size - 2) {
      throw InputError("{} is damaged after {} files", path.string(), entries.size());
    }
    entries.emplace(line.substr(0, line.rfind(' ')), content.substr(line.size() + 1, size));
    content.remove_prefix(line.size() + size + 2);
  }
  auto script = entries.extract(kScriptEntryName);
  if (!script) throw InputError("{} is damaged: it has no script", path.string());
  return {std::move(script.mapped()), std::move(entries)};
}

}  // namespace

bool is_python_build(const Path& path) {
  return path.extension() == kScriptExtension || path.extension() == kPythonArchiveExtension;
}

PythonBuild read_python_build(const Path& path) {
  const std::string content = read_file(path);
  if (path.extension() == kPythonArchiveExtension) return decode_python_build(content, path);
  return {content, collect_imported_modules(path, content)};
}

std::string encode_python_build(const PythonBuild& build) {
  if (build.modules.empty()) return build.script;
  std::string archive(kPythonArchiveHeader);
  const auto append_entry = [&](std::string_view name, std::string_view content) {
    archive += fmt::format("{} {}\n{}\n", name, content.size(), content);
  };
  append_entry(kScriptEntryName, build.script);
  for (const auto& [name, content] : build.modules) append_entry(name, content);
  return archive;
}

}  // namespace lomond
