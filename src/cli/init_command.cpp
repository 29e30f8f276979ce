#include "base/embedded_file.h"
#include "base/error.h"
#include "cli/command.h"
#include "tape/generator/tape_generator.h"

namespace lomond {

LOMOND_EMBED_FILE(kStarterBuildFile, "examples/starter/CMakeLists.txt");
LOMOND_EMBED_FILE(kStarterCppStrategy, "examples/starter/quoter.cpp");
LOMOND_EMBED_FILE(kStarterPythonStrategy, "examples/starter/quoter.py");
LOMOND_EMBED_FILE(kStarterSpec, "examples/starter/run.toml");
LOMOND_EMBED_FILE(kPythonTypeStubs, "python/lomond.pyi");

namespace {

constexpr std::string_view kTapeName = "day.itch";
constexpr TapeOptions kTapeOptions{
    .message_count = 20'000, .instrument_count = 4, .seed = 1, .market_duration = 30 * kSecond};

// Points the build file at this program's CMake package, which is in its installation prefix or its build directory.
std::string render_build_file() {
  constexpr std::string_view kPlaceholder = "@LOMOND_PREFIX@";
  const Path directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const Path prefix = std::filesystem::exists(directory / "lomondConfig.cmake") ? directory : directory.parent_path();
  std::string text(kStarterBuildFile);
  return text.replace(text.find(kPlaceholder), kPlaceholder.size(), prefix.string());
}

ExitStatus create_project(const Arguments& arguments) {
  const Path directory = arguments.get_text("DIR");
  const std::string build_file = render_build_file();
  const std::pair<std::string_view, std::string_view> files[] = {{"CMakeLists.txt", build_file},
                                                                 {"quoter.cpp", kStarterCppStrategy},
                                                                 {"quoter.py", kStarterPythonStrategy},
                                                                 {"lomond.pyi", kPythonTypeStubs},
                                                                 {"run.toml", kStarterSpec}};
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) throw InputError("cannot create the directory {}: {}", directory.string(), error.message());
  const auto check_absent = [](const Path& path) {
    if (std::filesystem::exists(path)) throw InputError("{} already exists; choose another directory", path.string());
  };
  for (const auto& [name, content] : files) check_absent(directory / name);
  check_absent(directory / kTapeName);

  for (const auto& [name, content] : files) replace_file(directory / name, content);
  generate_tape_file(kTapeOptions, directory / kTapeName, /*thread_count=*/1);
  fmt::print(
      "Created a C++ strategy, a Python strategy, a spec and a tape. Next:\n"
      "  cd {}\n"
      "  cmake -S . -B build && cmake --build build\n"
      "  lomond run run.toml --output results\n",
      directory.string());
  return ExitStatus::kSuccess;
}

const CommandRegistration kInitCommand({
    .name = "init",
    .description = "Create a project with a C++ and a Python strategy, a spec and a tape",
    .example = "lomond init my-strategy",
    .options = {{"DIR", OptionKind::kRequired, "", "The project directory; no existing file is overwritten"}},
    .run = create_project,
});

}  // namespace
}  // namespace lomond
