#include "adapters/isolation/python_templates.h"

#include <sys/wait.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/error.h"
#include "base/log.h"
#include "strategy_package/installed_packages.h"
#include "strategy_package/plugins.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

// What the strategies that one template forks have in common.
struct PythonLibraries {
  std::string executable;
  std::vector<std::string> module_names;  // The installed modules that they import before they run any other code.
  std::vector<InstalledPackage> packages;
};

// Imports and hashes the libraries. Throws if that fails, or leaves a thread or an open file, which a child would lack.
void prepare_python_template(const PythonLibraries& libraries) {
  const std::size_t descriptor_count = list_paths("/proc/self/fd").size();
  PythonScript script{"/"};
  script.library_imports = libraries.module_names;
  import_python_libraries(libraries.executable, script);
  list_installed_packages(script, libraries.packages);
  // Thread pools such as that of OpenBLAS end before a fork, and start again when they are needed.
  if (const pid_t pid = check_system_call(fork(), "fork"); pid == 0) {
    _exit(0);
  } else {
    TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  }
  for (int attempt = 0; attempt < 100 && list_paths("/proc/self/task").size() > 1; ++attempt)
    usleep(1000);  // A joined thread is listed until the kernel has released it.
  if (list_paths("/proc/self/task").size() > 1 || list_paths("/proc/self/fd").size() > descriptor_count)
    throw Error("an imported library has started a thread or keeps a file open");
}

}  // namespace

ProcessTemplate& PythonTemplates::get_template(std::string_view path, const StrategyConfig& strategy,
                                               const std::vector<std::string>& library_imports) {
  const std::vector<std::string> arguments{command_, std::string(path)};
  const auto [entry, is_new] =
      templates_.try_emplace(encode_value(arguments, strategy.python_executable, library_imports), loop_, arguments);
  if (is_new) {
    const PythonLibraries libraries{strategy.python_executable, library_imports, strategy.installed_packages};
    entry->second.prepare_template(encode_value(libraries), import_timeout_);
  }
  return entry->second;
}

void serve_strategy_template() {
  if (const std::string input = read_all(STDIN_FILENO); !input.empty()) {
    try {
      prepare_python_template(decode_value<PythonLibraries>(to_bytes(input)));
    } catch (const std::exception& error) {
      log_info("each Python strategy imports its own libraries, because a template cannot: {}", error.what());
      _exit(0);
    }
    std::fflush(nullptr);  // Every child would repeat the buffered output.
    report_template_prepared();
  }
  serve_process_template();
}

}  // namespace lomond
