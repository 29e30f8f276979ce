// Keeps a further instance of a strategy from repeating the strategy's effects. It is no boundary for hostile code.
#pragma once

#include <functional>

#include "io/file.h"
#include "io/seccomp/path_listener.h"

namespace lomond {

// Its members run on the thread of redirect_files while the caller waits, so the callbacks must not allocate.
class Confinement final : public AccessGuard {
 public:
  // Creates `directory`. is_exempt receives a thread id, and tells whether the current system call is Lomond's own.
  // on_denial receives the path, which is empty for a socket, and must end the process.
  Confinement(const Path& directory, std::function<bool(pid_t)> is_exempt,
              std::function<void(std::string_view)> on_denial);

  // Files may change only below it.
  const Path& get_directory() const { return directory_; }

  void check_write(pid_t thread_id, const char* path) const override;
  void check_network_use(pid_t thread_id) const override;

 private:
  bool is_writable(const char* path) const;

  Path directory_;
  std::function<bool(pid_t)> is_exempt_;
  std::function<void(std::string_view)> on_denial_;
};

}  // namespace lomond
