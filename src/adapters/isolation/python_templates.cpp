#include "adapters/isolation/python_templates.h"

#include <unistd.h>

#include "base/codec.h"
#include "base/log.h"

namespace lomond {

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
      import_python_libraries(decode_value<PythonLibraries>(to_bytes(input)));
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
