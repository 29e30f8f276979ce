// An open-loop MoldUDP64 re-request load on the engines of a run on this machine; wall_clock.py runs it in the run's
// network namespace. It requests packets that it has just received by multicast, and compares each reply with the
// original. Latency counts from the time at which a request was due, so it includes retries and stalls.
#include <sys/epoll.h>

#include <list>

#include "base/hash.h"
#include "base/parallel.h"
#include "cluster/launcher/deployment.h"
#include "feed/moldudp64/datagram_socket.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

constexpr std::size_t kRecentPacketCount = 32;
constexpr Duration kRetryInterval = 50 * kMillisecond;
constexpr Duration kRequestTimeout = 3 * kSecond;

struct LoadConfig {
  Endpoint group;
  Timestamp start_tape_time = 0;
  Duration request_interval = 0;
  std::uint64_t request_count = 0;
};

struct LoadResult {
  std::vector<Duration> latencies;  // Of the answered requests.
  std::uint64_t wrong_count = 0;
};

class EngineLoad {
 public:
  explicit EngineLoad(const LoadConfig& config)
      : config_(config), feed_socket_(bind_udp(config.group, true)), random_(config.group.address) {
    feed_socket_.join_group(config.group.address, INADDR_LOOPBACK);
    loop_.watch_descriptor(request_socket_.get_descriptor(), EPOLLIN, [this](std::uint32_t) {
      request_socket_.receive_packets([this](Endpoint, ByteSpan datagram) { handle_reply(datagram); });
    });
  }

  LoadResult run_load() {
    const DatagramSocket::Handler on_packet = std::bind_front(&EngineLoad::handle_packet, this);
    for (; packet_count_ < kRecentPacketCount; sleep_for(kMillisecond)) feed_socket_.receive_packets(on_packet);
    Timestamp due_time = get_monotonic_time();
    for (std::uint64_t unsent_count = config_.request_count; unsent_count > 0 || !requests_.empty();) {
      feed_socket_.receive_packets(on_packet);
      const Timestamp now = get_monotonic_time();
      for (; unsent_count > 0 && due_time <= now; --unsent_count, due_time += config_.request_interval) {
        send_request({recent_packets_[random_.draw_below(kRecentPacketCount)], due_time}, now);
      }
      for (; !requests_.empty() && requests_.front().retry_time <= now; requests_.pop_front()) {
        if (now < requests_.front().due_time + kRequestTimeout) send_request(requests_.front(), now);
      }
      request_socket_.flush_packets();
      loop_.run_once(unsent_count > 0 ? due_time - get_monotonic_time() : kMillisecond);
    }
    return result_;
  }

 private:
  struct ReceivedPacket {
    moldudp64::Header header;
    std::uint64_t hash = 0;
  };

  struct Request {
    ReceivedPacket packet;
    Timestamp due_time = 0;
    Timestamp retry_time = 0;
  };

  void handle_packet(Endpoint source, ByteSpan datagram) {
    const auto [header, blocks] = moldudp64::parse_packet(datagram).value();
    if (blocks.empty() || (*itch::MessageRange(blocks).begin()).get_timestamp() < config_.start_tape_time) return;
    engine_.port = source.port;
    recent_packets_[packet_count_++ % kRecentPacketCount] = {header, hash_bytes(datagram)};
  }

  void send_request(Request request, Timestamp now) {
    request.retry_time = now + kRetryInterval;
    request_socket_.queue_packet(engine_, request.packet.header, {});
    requests_.push_back(request);
  }

  void handle_reply(ByteSpan datagram) {
    const moldudp64::Header header = moldudp64::parse_header(datagram).value();
    const auto request = std::ranges::find(requests_, header, [](const Request& sent) { return sent.packet.header; });
    if (request == requests_.end()) return;  // A retried request can have several replies.
    result_.wrong_count += hash_bytes(datagram) != request->packet.hash;
    result_.latencies.push_back(get_monotonic_time() - request->due_time);
    requests_.erase(request);
  }

  LoadConfig config_;
  EventLoop loop_;
  DatagramSocket feed_socket_;
  DatagramSocket request_socket_{bind_udp({INADDR_LOOPBACK, 0})};
  Endpoint engine_{INADDR_LOOPBACK, 0};
  Random random_;
  std::array<ReceivedPacket, kRecentPacketCount> recent_packets_;
  std::uint64_t packet_count_ = 0;
  std::list<Request> requests_;  // Unanswered, by retry_time.
  LoadResult result_;
};

// Returns whether every reply was correct.
bool print_results(std::span<const LoadResult> results, std::uint64_t request_count) {
  std::vector<Duration> latencies;
  std::uint64_t wrong_count = 0;
  for (const LoadResult& result : results) {
    std::ranges::copy(result.latencies, std::back_inserter(latencies));
    wrong_count += result.wrong_count;
  }
  std::ranges::sort(latencies);
  const auto get_quantile_ms = [&](double quantile) {
    const auto index = static_cast<std::size_t>(quantile * static_cast<double>(std::ssize(latencies) - 1));
    return static_cast<double>(latencies.at(index)) / kMillisecond;
  };
  fmt::print("p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, max {:.2f} ms, of {}; {} unanswered, {} wrong\n",
             get_quantile_ms(0.5), get_quantile_ms(0.99), get_quantile_ms(0.999), get_quantile_ms(1), latencies.size(),
             request_count - latencies.size(), wrong_count);
  return wrong_count == 0;
}

}  // namespace
}  // namespace lomond

int main(int argument_count, char** arguments) {
  using namespace lomond;
  if (argument_count != 5) {
    fmt::print(stderr, "usage: {} RUN_DIRECTORY START_TAPE_SECOND REQUESTS_PER_SECOND SECONDS\n", arguments[0]);
    return 2;
  }
  const RunArchive archive(arguments[1]);
  const std::uint32_t engine_count = archive.get_spec().cluster.engines;
  const MulticastConfig multicast{choose_multicast_group(archive.get_record().run_id)};
  const Timestamp start_tape_time = std::stoll(arguments[2]) * kSecond;
  const Duration request_interval = kSecond * engine_count / std::stoll(arguments[3]);
  const std::uint64_t request_count = std::stoll(arguments[4]) * kSecond / request_interval;
  std::vector<LoadResult> results(engine_count);
  run_in_parallel(engine_count, engine_count, [&](std::size_t index) {
    results[index] =
        EngineLoad({get_engine_group(multicast, index), start_tape_time, request_interval, request_count}).run_load();
  });
  return print_results(results, request_count * engine_count) ? 0 : 1;
}
