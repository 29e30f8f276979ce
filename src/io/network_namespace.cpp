#include "io/network_namespace.h"

#include <fcntl.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/error.h"
#include "io/file.h"

namespace lomond {
namespace {

void write_setting(const Path& path, std::string_view value) {
  write_all(open_file(path, O_WRONLY).get(), to_bytes(value));
}

void create_namespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWNET) != 0) {
    check_system_call(unshare(CLONE_NEWUSER | CLONE_NEWNET), "unshare");
    write_setting("/proc/self/setgroups", "deny");
    write_setting("/proc/self/uid_map", fmt::format("{0} {0} 1", user));
    write_setting("/proc/self/gid_map", fmt::format("{0} {0} 1", group));
  }
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{{"lo"}, {}};
  request.ifr_flags = IFF_UP | IFF_MULTICAST;
  check_system_call(ioctl(control.get(), SIOCSIFFLAGS, &request), "cannot enable the loopback interface");
}

}  // namespace

bool enter_private_network() {
  // Some security modules allow the namespace and then refuse to configure it, and it cannot be left. A child tries
  // first.
  const pid_t probe = check_system_call(fork(), "fork");
  if (probe == 0) {
    try {
      create_namespace();
    } catch (const Error&) {
      _exit(1);
    }
    _exit(0);
  }
  int status = 0;
  waitpid(probe, &status, 0);
  if (status == 0) create_namespace();
  return status == 0;
}

}  // namespace lomond
