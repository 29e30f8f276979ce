#include "journal/commit_relay.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "journal/batch_source.h"
#include "journal/journal_connections.h"
#include "journal/stream_writer.h"

namespace lomond {
namespace {

using journal::StreamWriter;

// The first byte of a packet to the relay. The relay answers all but kRecordPart, once the stream is committed.
enum class RelayRequest : std::uint8_t { kOpen, kRecordPart, kRecordEnd, kSeal };
constexpr std::size_t kMaxRelayPartSize = 60 << 10;
constexpr int kMaxRepliesPerPass = 8;

struct RelayReply {
  StreamWriter::Phase phase = StreamWriter::Phase::kFencing;
  std::uint64_t record_count = 0;
  bool is_sealed = false;
};

// Has at most one request in flight.
class RelayedSink final : public RecordSink {
 public:
  RelayedSink(std::string stream, FileDescriptor socket) : stream_(std::move(stream)), socket_(std::move(socket)) {
    send_request(RelayRequest::kOpen);
  }

  void append_record(ByteSpan record) override {
    if (is_sealed()) throw Error("cannot append to stream {}: it is sealed", stream_);
    if (record.size() > kMaxRecordSize) throw Error("record size={} exceeds {}", record.size(), kMaxRecordSize);
    for (; record.size() > kMaxRelayPartSize; record = record.subspan(kMaxRelayPartSize)) {
      send_request(RelayRequest::kRecordPart, record.first(kMaxRelayPartSize));
    }
    send_request(RelayRequest::kRecordEnd, record);
  }

  void wait_for_commit() override { wait_for_reply(); }

  void seal_stream() override {
    if (!is_sealed()) send_request(RelayRequest::kSeal);
    wait_for_reply();
  }

  std::uint64_t get_record_count() const override { return wait_for_reply().record_count; }
  bool is_sealed() const override { return wait_for_reply().is_sealed; }

 private:
  void send_request(RelayRequest request, ByteSpan payload = {}) {
    packet_.assign(1, static_cast<std::uint8_t>(request));
    append_bytes(packet_, payload);
    check_system_call(TEMP_FAILURE_RETRY(send(socket_.get(), packet_.data(), packet_.size(), MSG_NOSIGNAL)),
                      "send to the relay");
    reply_.reset();
  }

  const RelayReply& wait_for_reply() const {
    if (!reply_) {
      std::array<std::uint8_t, 16> packet;
      // A blocking recv would also be woken, for nothing, when the relay consumes the request.
      pollfd readable{socket_.get(), POLLIN};
      poll(&readable, 1, -1);
      const ssize_t size = TEMP_FAILURE_RETRY(recv(socket_.get(), packet.data(), packet.size(), 0));
      if (size <= 0) throw Error("the relay of stream {} has closed", stream_);
      reply_ = decode_value<RelayReply>(ByteSpan(packet).first(size));
    }
    if (reply_->phase == StreamWriter::Phase::kFenced) throw FencedError("stream {} has another writer", stream_);
    if (reply_->phase == StreamWriter::Phase::kLost)
      throw journal::make_lost_record_error(stream_, reply_->record_count);
    return *reply_;
  }

  std::string stream_;
  FileDescriptor socket_;
  Bytes packet_;
  mutable std::optional<RelayReply> reply_;
};

}  // namespace

class CommitRelay::Implementation {
 public:
  Implementation(std::vector<std::array<EndpointResolver, 3>> groups, const SecretKey& key)
      : connections_(std::move(groups), key) {}

  void add_client(const std::string& stream, FileDescriptor socket, std::function<bool()> is_urgent) {
    connections_.get_loop().post_callback(
        [this, stream, client = std::make_shared<Client>(stream, std::move(socket), std::move(is_urgent))] {
          remove_client(stream);
          clients_[stream] = client;
          connections_.get_loop().watch_descriptor(client->socket.get(), EPOLLIN,
                                                   [this, &state = *client](std::uint32_t) { read_request(state); });
        });
  }

  void run_once(Duration timeout) {
    connections_.run_loop(get_monotonic_time() + (reply_allowance_ == 0 ? 0 : timeout));
    std::erase_if(urgent_clients_, [this](const Client* client) { return send_reply_if_due(*client); });
    // Each reply wakes a process, so a long series of them would delay the next urgent request.
    reply_allowance_ = kMaxRepliesPerPass;
    std::erase_if(waiting_clients_, [this](const Client* client) {
      const bool is_answered = reply_allowance_ > 0 && send_reply_if_due(*client);
      reply_allowance_ -= is_answered ? 1 : 0;
      return is_answered;
    });
  }

 private:
  struct Client {
    std::string stream;
    FileDescriptor socket;
    std::function<bool()> is_urgent;
    std::optional<StreamWriter> writer{};
    Bytes record{};
  };

  void remove_client(const std::string& stream) {
    const auto client = clients_.find(stream);
    if (client == clients_.end()) return;
    std::erase(urgent_clients_, client->second.get());
    std::erase(waiting_clients_, client->second.get());
    connections_.get_loop().unwatch_descriptor(client->second->socket.get());
    clients_.erase(client);
  }

  // A strategy can write anything to its socket, so an invalid packet only disconnects it.
  void read_request(Client& client) {
    const ssize_t size = recv(client.socket.get(), packet_.data(), packet_.size(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    const auto request = static_cast<RelayRequest>(packet_[0]);
    auto& writer = client.writer;
    if (size > 0 && request == RelayRequest::kOpen) {
      writer.emplace(connections_.get_group(client.stream).client, client.stream, false, journal::get_wall_clock_time(),
                     StreamWriter::Owner::kWriter);
    } else if (size <= 0 || !writer || writer->get_phase() != StreamWriter::Phase::kWriting || writer->is_sealed() ||
               !writer->is_committed() || client.record.size() + size - 1 > kMaxRecordSize) {
      return remove_client(client.stream);
    } else if (request == RelayRequest::kSeal) {
      writer->append_seal();
    } else {
      append_bytes(client.record, ByteSpan(packet_).subspan(1, size - 1));
      if (request == RelayRequest::kRecordPart) return;
      writer->append_record(client.record);
      client.record.clear();
    }
    (client.is_urgent() ? urgent_clients_ : waiting_clients_).push_back(&client);
  }

  bool send_reply_if_due(const Client& client) {
    const StreamWriter& writer = *client.writer;
    const StreamWriter::Phase phase = writer.get_phase();
    if (phase < StreamWriter::Phase::kWriting || (phase == StreamWriter::Phase::kWriting && !writer.is_committed()))
      return false;
    reply_.clear();
    Encoder(reply_).write(RelayReply{phase, writer.get_record_count(), writer.is_sealed()});
    send(client.socket.get(), reply_.data(), reply_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    return true;
  }

  journal::JournalConnections connections_;
  std::map<std::string, std::shared_ptr<Client>> clients_;
  std::vector<const Client*> urgent_clients_;
  std::vector<const Client*> waiting_clients_;
  int reply_allowance_ = 0;
  Bytes packet_ = Bytes(1 + kMaxRelayPartSize);
  Bytes reply_;
};

CommitRelay::CommitRelay(std::vector<std::array<EndpointResolver, 3>> groups, const SecretKey& key)
    : implementation_(std::make_unique<Implementation>(std::move(groups), key)) {}

CommitRelay::~CommitRelay() = default;

FileDescriptor CommitRelay::connect_stream(const std::string& stream, std::function<bool()> is_urgent) {
  std::array<int, 2> pair{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, pair.data()), "socketpair");
  implementation_->add_client(stream, FileDescriptor(pair[0]), std::move(is_urgent));
  return FileDescriptor(pair[1]);
}

void CommitRelay::run_once(Duration timeout) { implementation_->run_once(timeout); }

std::unique_ptr<RecordSink> RelayedStore::open_sink(const std::string& stream, StreamClass stream_class) {
  if (stream != stream_) return store_.open_sink(stream, stream_class);
  return std::make_unique<RelayedSink>(stream, std::move(relay_socket_));
}

}  // namespace lomond
