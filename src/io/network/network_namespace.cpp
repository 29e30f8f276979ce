#include "io/network/network_namespace.h"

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

void enter_user_namespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  check_system_call(unshare(CLONE_NEWUSER), "unshare");
  write_setting("/proc/self/setgroups", "deny");
  write_setting("/proc/self/uid_map", fmt::format("{0} {0} 1", user));
  write_setting("/proc/self/gid_map", fmt::format("{0} {0} 1", group));
}

void enter_network_namespace() {
  check_system_call(unshare(CLONE_NEWNET), "unshare");
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{{"lo"}, {}};
  request.ifr_flags = IFF_UP | IFF_MULTICAST;
  check_system_call(ioctl(control.get(), SIOCSIFFLAGS, &request), "cannot enable the loopback interface");
}

// Some security modules allow a namespace and then refuse to configure it, and it cannot be left, so a child tries.
bool probe_namespaces(bool has_user_namespace) {
  const pid_t probe = check_system_call(fork(), "fork");
  if (probe == 0) {
    try {
      if (has_user_namespace) enter_user_namespace();
      enter_network_namespace();
    } catch (const Error&) {
      _exit(1);
    }
    _exit(0);
  }
  int status = 0;
  waitpid(probe, &status, 0);
  return status == 0;
}

}  // namespace

PrivateNetwork::PrivateNetwork() : is_permitted_(probe_namespaces(false)) {
  // In a user namespace, root would lose its access to other users' files.
  if (is_permitted_ || geteuid() == 0 || !probe_namespaces(true)) return;
  enter_user_namespace();
  is_permitted_ = true;
}

void PrivateNetwork::enter() const {
  if (is_permitted_) enter_network_namespace();
}

}  // namespace lomond
