// Keeps a strategy that runs in a command's own process from choosing the command's exit status.
#pragma once

namespace lomond {

// While the object exists, exit, quick_exit, _exit and _Exit end this process with status 3. Its children are
// unaffected.
class ExitGuard {
 public:
  ExitGuard();
  ExitGuard(const ExitGuard&) = delete;
  ExitGuard& operator=(const ExitGuard&) = delete;
  ~ExitGuard();
};

}  // namespace lomond
