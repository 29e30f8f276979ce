#include "base/error.h"

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/abort_handler.h"
#include "base/diagnostic.h"
#include "base/log.h"

namespace lomond {
namespace {
constinit std::atomic<void (*)()> abort_handler = nullptr;
}  // namespace

void set_abort_handler(void (*handler)()) { abort_handler = handler; }

void throw_system_error(std::string_view operation) {
  throw Error("{}: {}", operation, std::generic_category().message(errno));
}

void exit_with_error(std::string_view message) {
  std::fflush(stdout);
  print_diagnostic("lomond: {}\n", message);
  std::_Exit(3);
}

void abort_on_failed_check(const char* file, int line, const char* condition, const std::string& message) {
  log_error("{}:{}: check `{}` failed: {}", file, line, condition, message);
  if (const auto handler = abort_handler.load()) handler();
  std::abort();
}

}  // namespace lomond
