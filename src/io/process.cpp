#include "io/process.h"

#include <fcntl.h>
#include <linux/mman.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "io/descendant_reaper.h"
#include "io/directory_guard.h"
#include "io/io_intervals.h"
#include "io/process_template.h"

namespace lomond {
namespace {

// Returns a free address at which `size` bytes can have huge pages, or nullptr if they are too few.
void* suggest_address(std::size_t size) {
  if (size < kHugePageSize) return nullptr;
  std::size_t space = size + kHugePageSize;
  void* address = mmap(nullptr, space, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw_system_error("mmap");
  munmap(address, space);
  return std::align(kHugePageSize, size, address, space);
}

// posix_spawn cannot set the parent-death signal, which is what leaves no process behind after a crash.
[[gnu::noinline]] pid_t spawn_process(const ChildOptions& options, std::span<int> descriptors) {
  std::vector<char*> arguments{program_invocation_name};
  for (const std::string& argument : options.arguments) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  const bool is_marked = options.lifetime == ChildLifetime::kEndsWithDescendants;
  const DescendantMark mark = is_marked ? get_descendant_mark() : DescendantMark();
  const pid_t parent = getpid();
  if (const pid_t pid = vfork(); pid != 0) return pid;
  if (options.lifetime != ChildLifetime::kOutlivesParent) prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (is_marked) setrlimit(mark.resource, &mark.limit);
  if (options.is_group_leader) setpgid(0, 0);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  renumber_descriptors(descriptors);
  if (getppid() == parent) execv("/proc/self/exe", arguments.data());
  _exit(127);
}

}  // namespace

FileDescriptor create_memory_file(std::size_t size) {
  FileDescriptor file(check_system_call(memfd_create("lomond", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  check_system_call(ftruncate(file.get(), static_cast<off_t>(size)), "ftruncate");
  check_system_call(fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_SEAL), "cannot seal a memory file");
  return file;
}

std::pair<FileDescriptor, FileDescriptor> create_socket_pair(int type) {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

void renumber_descriptors(std::span<int> descriptors) {
  const int count = static_cast<int>(descriptors.size());
  for (int& descriptor : descriptors) descriptor = fcntl(descriptor, F_DUPFD, count);
  for (int index = 0; index < count; ++index) dup2(descriptors[index], index);
  closefrom(count);
}

SharedMapping::SharedMapping(int descriptor, bool is_writable)
    : SharedMapping(descriptor, is_writable, 0, check_system_call(lseek(descriptor, 0, SEEK_END), "lseek")) {}

SharedMapping::SharedMapping(int descriptor, bool is_writable, std::size_t offset, std::size_t size)
    : size_(size),
      data_(mmap(suggest_address(size_), size_, PROT_READ | (is_writable ? PROT_WRITE : 0), MAP_SHARED, descriptor,
                 static_cast<off_t>(offset))) {
  if (data_ == MAP_FAILED) throw_system_error("mmap");
}

SharedMapping::~SharedMapping() { munmap(data_, size_); }

// MADV_HUGEPAGE has no effect on shared memory with default settings. MADV_COLLAPSE needs one present page.
void SharedMapping::allocate_huge_page(std::size_t offset) const {
  madvise(get_data() + offset, 1, MADV_POPULATE_WRITE);
  madvise(get_data() + offset, kHugePageSize, MADV_COLLAPSE);
}

static std::size_t read_memory_status(std::string_view key) {
  std::ifstream status("/proc/self/status");
  std::size_t size_kib = 0;
  for (std::string word; size_kib == 0 && status >> word;) {
    if (word == key) status >> size_kib;
  }
  return size_kib << 10;
}

std::size_t read_peak_memory_size() { return read_memory_status("VmHWM:"); }
std::size_t read_private_memory_size() { return read_memory_status("RssAnon:"); }

ChildProcess::ChildProcess(EventLoop& loop, const ChildOptions& options, std::function<void(int)> on_exit)
    : loop_(loop), is_group_leader_(options.is_group_leader) {
  check_guarded_directory();
  const FileDescriptor input = create_memory_file(0);
  write_all(input.get(), options.input);
  lseek(input.get(), 0, SEEK_SET);
  std::vector<int> descriptors{input.get(), options.log_descriptor, options.log_descriptor};
  descriptors.insert(descriptors.end(), options.descriptors.begin(), options.descriptors.end());
  if (options.idle_child != nullptr) {
    pid_ = options.idle_child->start_child(options.arguments, descriptors);
  } else if (options.process_template != nullptr) {
    pid_ = options.process_template->start_child(options.arguments, descriptors);
  } else {
    pid_ = check_system_call(spawn_process(options, descriptors), "cannot start a process");
  }
  clock_getcpuclockid(pid_, &cpu_clock_);
  pid_descriptor_ = FileDescriptor(check_system_call(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)), "pidfd_open"));
  loop_.watch_descriptor(pid_descriptor_.get(), EPOLLIN, [this, on_exit = std::move(on_exit)](std::uint32_t) {
    if (has_state(WEXITED)) on_exit(reap_child());
  });
}

ChildProcess::~ChildProcess() {
  if (pid_descriptor_.is_open()) reap_child();
}

void ChildProcess::send_signal(int signal) const {
  if (pid_descriptor_.is_open()) kill(is_group_leader_ ? -pid_ : pid_, signal);
}

ProcessUsage ChildProcess::read_usage() {
  if (!pid_descriptor_.is_open()) return usage_;
  timespec time{};
  clock_gettime(cpu_clock_, &time);
  const Duration cpu_time = time.tv_sec * kSecond + time.tv_nsec;
  usage_.cpu_time = cpu_time;
  // Reading the memory sizes is the expensive part, and a process needs CPU time to change them.
  if (cpu_time < next_memory_read_cpu_time_) return usage_;
  next_memory_read_cpu_time_ = cpu_time + kMemoryReadCpuInterval;

  const FileDescriptor statistics = open_file(fmt::format("/proc/{}/statm", pid_), O_RDONLY);
  std::array<char, 128> text{};
  check_system_call(read(statistics.get(), text.data(), text.size() - 1), "cannot read statm");
  std::size_t resident_page_count = 0;
  std::size_t shared_page_count = 0;
  std::sscanf(text.data(), "%*s %zu %zu", &resident_page_count, &shared_page_count);
  const auto page_size = static_cast<std::size_t>(getpagesize());
  return usage_ = {cpu_time, resident_page_count * page_size, (resident_page_count - shared_page_count) * page_size};
}

bool ChildProcess::has_state(int wait_flag) const {
  siginfo_t information{};
  waitid(P_PID, pid_, &information, wait_flag | WNOHANG | WNOWAIT);
  return information.si_pid != 0;
}

int ChildProcess::reap_child() {
  send_signal(SIGKILL);
  int status = 0;
  rusage usage{};
  TEMP_FAILURE_RETRY(wait4(pid_, &status, 0, &usage));
  // A child inherits this process's peak, so a value that does not exceed it says nothing about the child.
  const std::size_t peak_memory_size = static_cast<std::size_t>(usage.ru_maxrss) << 10;
  usage_ = {(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * kSecond +
                (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * kMicrosecond,
            peak_memory_size > read_peak_memory_size() ? peak_memory_size : 0};
  loop_.unwatch_descriptor(pid_descriptor_.get());
  pid_descriptor_ = {};
  return status;
}

std::string describe_wait_status(int status) {
  if (WIFEXITED(status)) return fmt::format("exit status {}", WEXITSTATUS(status));
  return fmt::format("signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
}

sigset_t block_signals(std::initializer_list<int> signals) {
  sigset_t mask;
  sigemptyset(&mask);
  for (const int signal : signals) sigaddset(&mask, signal);
  pthread_sigmask(SIG_BLOCK, &mask, nullptr);
  return mask;
}

FileDescriptor watch_signals(EventLoop& loop, std::initializer_list<int> signals, EventLoop::Callback on_signal) {
  const sigset_t mask = block_signals(signals);
  FileDescriptor result(check_system_call(signalfd(-1, &mask, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
  loop.watch_descriptor(result.get(), EPOLLIN,
                        [descriptor = result.get(), on_signal = std::move(on_signal)](std::uint32_t) {
                          signalfd_siginfo information;
                          if (read(descriptor, &information, sizeof(information)) > 0) on_signal();
                        });
  return result;
}

std::size_t get_max_descriptor_count() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  return limit.rlim_max;
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

}  // namespace lomond
