// Templates that have started Python and imported installed libraries, so that their children share the time and the
// memory. See journal/decisions/python-templates.md.
#pragma once

#include <map>

#include "io/process_template.h"
#include "runtime/stream/session_config.h"

namespace lomond {

class PythonTemplates {
 public:
  // `command` must call serve_strategy_template.
  PythonTemplates(EventLoop& loop, std::string command, Duration import_timeout)
      : loop_(loop), command_(std::move(command)), import_timeout_(import_timeout) {}

  // Starts the template at the first request. Each path has its own, so that paths differ in their addresses and in
  // what a library has drawn at its import. Use it only if is_prepared.
  ProcessTemplate& get_template(std::string_view path, const StrategyConfig& strategy,
                                const std::vector<std::string>& library_imports);

 private:
  EventLoop& loop_;
  std::string command_;
  Duration import_timeout_;
  std::map<Bytes, ProcessTemplate> templates_;
};

// Imports the libraries that the standard input names, if any. Returns only in a started child.
void serve_strategy_template();

}  // namespace lomond
