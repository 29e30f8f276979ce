// Replica processes on loopback, for tests and benchmarks.
#pragma once

#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "io/process.h"
#include "io/temporary_directory.h"
#include "journal/client/journal_connections.h"
#include "journal/client/replicated_store.h"
#include "journal/replica/replica_server.h"

namespace lomond {

// One group. A replica that fails writes its exception's message to the file `error` in the journal directory.
class ReplicaProcesses {
 public:
  static inline const SecretKey kKey = generate_key();

  explicit ReplicaProcesses(Path journal_directory, int group_index = 0)
      : journal_directory_(std::move(journal_directory)), group_index_(group_index) {
    for (int index = 0; index < 3; ++index) {
      sockets_[index] = listen_tcp({});
      resolvers_[index] = [endpoint = get_local_endpoint(sockets_[index].get())] { return endpoint; };
    }
    start_all();
  }
  ~ReplicaProcesses() { stop_all(SIGKILL); }

  JournalAddress get_address() const { return {{resolvers_}, kKey}; }
  std::unique_ptr<JournalStore> connect() const { return connect_journal(get_address()); }
  Path get_directory(int index) const {
    return journal_directory_ / fmt::format("journal-{}", 3 * group_index_ + index);
  }
  const std::array<EndpointResolver, 3>& get_resolvers() const { return resolvers_; }

  // Applies to the replicas and clients that start later.
  void set_resolver(int index, EndpointResolver resolver) { resolvers_[index] = std::move(resolver); }

  const std::array<pid_t, 3>& get_process_ids() const { return process_ids_; }

  void start_replica(int index, rlim_t max_file_size = RLIM_INFINITY) {
    process_ids_[index] = check_system_call(fork(), "fork");
    if (process_ids_[index] != 0) return;
    try {
      run_replica(index, max_file_size);
    } catch (const std::exception& error) {
      replace_file(journal_directory_ / "error", error.what());
    }
    _exit(0);
  }

  void wait_until_serving() const {
    EventLoop loop;
    journal::GroupConnection group(loop, resolvers_, kKey, group_index_);
    for (int index = 0; index < 3; ++index) {
      while (!group.client.is_available(index)) loop.run_once();
    }
  }

  void send_signal(int index, int signal_number) const {
    if (process_ids_[index] != 0) kill(process_ids_[index], signal_number);
  }

  // Returns when every thread of the replica has stopped.
  void pause_replica(int index) const {
    send_signal(index, SIGSTOP);
    waitpid(process_ids_[index], nullptr, WUNTRACED);
  }

  void wait_for_exit(int index) {
    if (process_ids_[index] != 0) waitpid(std::exchange(process_ids_[index], 0), nullptr, 0);
  }

  // Reaps the replicas that have ended, and returns a line with the status of each.
  std::string reap_ended_replicas() {
    std::string lines;
    for (int index = 0; index < 3; ++index) {
      int status = 0;
      if (process_ids_[index] == 0 || waitpid(process_ids_[index], &status, WNOHANG) <= 0) continue;
      process_ids_[index] = 0;
      lines += fmt::format("replica {}: {}\n", index, describe_wait_status(status));
    }
    return lines;
  }

  void stop_replica(int index, int signal_number) {
    send_signal(index, signal_number);
    wait_for_exit(index);
  }

  void start_all() {
    for (int index = 0; index < 3; ++index) start_replica(index);
  }

  void stop_all(int signal_number) {
    for (int index = 0; index < 3; ++index) send_signal(index, signal_number);
    for (int index = 0; index < 3; ++index) wait_for_exit(index);
  }

 private:
  void run_replica(int index, rlim_t max_file_size) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    // An inherited descriptor would keep a connection of the parent open.
    constexpr int kSocketDescriptor = STDERR_FILENO + 1;
    dup2(sockets_[index].get(), kSocketDescriptor);
    closefrom(kSocketDescriptor + 1);
    const rlimit limit{max_file_size, max_file_size};
    setrlimit(RLIMIT_FSIZE, &limit);
    signal(SIGXFSZ, SIG_IGN);
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    sigprocmask(SIG_BLOCK, &signals, nullptr);

    EventLoop loop;
    bool is_terminated = false;
    loop.watch_descriptor(signalfd(-1, &signals, 0), EPOLLIN, [&](std::uint32_t) { is_terminated = true; });
    ReplicaServer server(loop, FileDescriptor(kSocketDescriptor),
                         {.directory = get_directory(index),
                          .replica_index = index,
                          .group_index = static_cast<std::size_t>(group_index_),
                          .replicas = resolvers_,
                          .key = kKey});
    while (!is_terminated) loop.run_once();
    server.shut_down();
  }

  Path journal_directory_;
  int group_index_;
  std::array<FileDescriptor, 3> sockets_;
  std::array<EndpointResolver, 3> resolvers_;
  std::array<pid_t, 3> process_ids_{};
};

}  // namespace lomond
