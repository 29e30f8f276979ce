// Compares serial commits in a group of three machines with and without a secondary instance of the session.
//
//   secondary_commit serve PORT DIRECTORY
//   secondary_commit run PORT DIRECTORY COMPUTE_US SECONDS VARIANTS SECONDARY_HOST THIRD_HOST
//
// `run` switches between the VARIANTS, one letter each, every 100 steps, and prints each one's step time in microseconds.
//   q  Quorum: the record goes to both peers, and commits with the local flush and the first acknowledgement.
//   p  Pair: the record goes only to the secondary's machine, after the local flush.
//   r  Race: as q, and a notice follows to the secondary's machine after the local flush.
//   m  Merged: as r, but the record and the notice are one message to the secondary's machine.
//   a  All: both peers have a secondary, and get the record after the local flush.
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

namespace {
constexpr int kBlockSize = 4096, kBlockCount = 1024, kStepsPerVariant = 100;
struct Message {
  long record_count = 0;   // Records that the sender has sent or, in a reply, flushed.
  long flushed_count = 0;  // Records that the writer has flushed. 0 unless the receiver runs a secondary.
  long is_secondary = 0;
  char padding[104]{};
};
void check_result(bool is_ok, const char* operation) {
  if (is_ok) return;
  std::perror(operation);
  std::_Exit(1);
}
int open_log(const std::string& path) {
  const int log = open(path.c_str(), O_CREAT | O_WRONLY | O_DIRECT | O_DSYNC, 0600);
  alignas(kBlockSize) static char zeros[kBlockSize * kBlockCount];
  check_result(log >= 0 && write(log, zeros, sizeof zeros) == sizeof zeros, "log");
  return log;
}
void flush_block(int log, long index) {
  alignas(kBlockSize) static const char block[kBlockSize]{1};
  check_result(pwrite(log, block, kBlockSize, index % kBlockCount * kBlockSize) == kBlockSize, "pwrite");
}
double read_clock_us(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}
void compute_step(long compute_us) {
  const double end_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) + compute_us;
  while (read_clock_us(CLOCK_THREAD_CPUTIME_ID) < end_us) {}
}
int disable_nagle(int connection) {
  const int is_enabled = 1;
  setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  return connection;
}
bool send_message(int connection, const Message& message) { return send(connection, &message, sizeof message, MSG_NOSIGNAL) == sizeof message; }
bool receive_message(int connection, Message& message) { return recv(connection, &message, sizeof message, MSG_WAITALL) == sizeof message; }
bool is_readable(int connection) {
  pollfd entry{connection, POLLIN, 0};
  return poll(&entry, 1, 0) > 0;
}
void serve_connection(int connection, int log) {
  Message message;
  if (!receive_message(connection, message)) return;
  const long compute_us = message.record_count;
  long flushed_count = 0, computed_count = 0;
  message = {};
  const auto flush_until = [&](long count) {
    if (count <= flushed_count) return;
    flush_block(log, flushed_count = count);
    send_message(connection, {.record_count = count});
  };
  while (true) {
    // The secondary computes a record only after the previous one is flushed here and on the writer's machine.
    const bool can_compute = message.is_secondary && computed_count <= std::min(message.flushed_count, flushed_count);
    if (can_compute && !is_readable(connection)) {
      compute_step(compute_us);
      flush_until(++computed_count);
      continue;
    }
    do {
      if (!receive_message(connection, message)) return void(close(connection));
    } while (is_readable(connection));
    if (!message.is_secondary) computed_count = message.record_count;
    flush_until(message.record_count);
  }
}
int connect_host(const char* host, const char* port) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* address = nullptr;
  check_result(getaddrinfo(host, port, &hints, &address) == 0, host);
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  check_result(connect(connection, address->ai_addr, address->ai_addrlen) == 0, host);
  return disable_nagle(connection);
}
void run_writer(int log, long compute_us, double seconds, const std::string& variants, std::array<int, 2> peers) {
  for (const int peer : peers) send_message(peer, {.record_count = compute_us});
  std::map<char, std::vector<double>> samples;
  long count = 0, acknowledged_count = 0;
  const double end_us = read_clock_us(CLOCK_MONOTONIC) + seconds * 1e6;
  while (read_clock_us(CLOCK_MONOTONIC) < end_us) {
    for (const char variant : variants) {
      for (int step = 0; step < kStepsPerVariant; ++step) {
        const double start_us = read_clock_us(CLOCK_MONOTONIC);
        compute_step(compute_us);
        ++count;
        if (variant == 'q' || variant == 'r') send_message(peers[0], {count, count - 1, variant == 'r'});
        if (variant == 'q' || variant == 'r' || variant == 'm') send_message(peers[1], {count});
        flush_block(log, count);
        if (variant != 'q') send_message(peers[0], {count, count, true});
        if (variant == 'a') send_message(peers[1], {count, count, true});
        std::array<pollfd, 2> entries{{{peers[0], POLLIN, 0}, {peers[1], POLLIN, 0}}};
        while (poll(entries.data(), entries.size(), acknowledged_count < count ? -1 : 0) > 0) {
          for (const pollfd& entry : entries) {
            Message reply;
            if (entry.revents == 0) continue;
            check_result(receive_message(entry.fd, reply), "recv");
            acknowledged_count = std::max(acknowledged_count, reply.record_count);
          }
        }
        samples[variant].push_back(read_clock_us(CLOCK_MONOTONIC) - start_us);
      }
    }
  }
  for (auto& [variant, times] : samples) {
    std::ranges::sort(times);
    std::printf("%c %.0f %.0f %.0f ", variant, times[times.size() / 2], std::accumulate(times.begin(), times.end(), 0.0) / times.size(), times[times.size() * 99 / 100]);
  }
  std::puts("");
}
}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count == 4) {
    const int log = open_log(std::string(arguments[3]) + "/server.log");
    const int listener = socket(AF_INET, SOCK_STREAM, 0), is_enabled = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    const sockaddr_in address{AF_INET, htons(std::atoi(arguments[2])), {}, {}};
    check_result(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 && listen(listener, 64) == 0, "listen");
    while (true) std::thread(serve_connection, disable_nagle(accept(listener, nullptr, nullptr)), log).detach();
  }
  if (argument_count != 9) return 2;
  run_writer(open_log(std::string(arguments[3]) + "/client.log"), std::atol(arguments[4]), std::atof(arguments[5]), arguments[6],
             {connect_host(arguments[7], arguments[2]), connect_host(arguments[8], arguments[2])});
}
