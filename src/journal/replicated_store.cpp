#include "journal/replicated_store.h"

#include <set>

#include "journal/batch_source.h"
#include "journal/message_codec.h"
#include "journal/stream_reader.h"

namespace lomond {
namespace {

using namespace journal;

constexpr std::size_t kMaxBacklogSize = 4 << 20;
constexpr std::size_t kMaxUncommittedDependentSize = 1 << 20;  // Per stream.
constexpr std::size_t kMaxUncommittedGroupSize = 64 << 20;
// A caller that never has to wait still handles replies and reconnects this often.
constexpr Duration kPollPeriod = kMillisecond;

class GroupConnection final : public ClientEnvironment {
 public:
  GroupConnection(EventLoop& loop, const std::array<EndpointResolver, 3>& replicas, const SecretKey& key)
      : client(*this, hash_bytes(generate_key())) {
    for (int index = 0; index < kReplicaCount; ++index) {
      channels_[index].emplace(
          loop, replicas[index], key, [this, index] { client.handle_connect(index); },
          [this, index](ByteSpan frame) { client.handle_reply(index, decode_reply(frame)); },
          [this, index] { client.handle_disconnect(index); });
    }
  }

  void send_request(int replica_index, const Request& request) override {
    send_message(channels_[replica_index]->get_channel(), request);
  }
  bool is_congested(int replica_index) const override { return get_backlog_size(replica_index) > kMaxBacklogSize; }
  Timestamp get_time() const override { return get_monotonic_time(); }

  bool has_quorum() const { return client.is_available(0) + client.is_available(1) + client.is_available(2) >= 2; }

  // Whether the sockets of a quorum have accepted all output.
  bool is_output_sent() const {
    int sent_count = 0;
    for (int index = 0; index < kReplicaCount; ++index) {
      sent_count += client.is_available(index) && get_backlog_size(index) == 0;
    }
    return sent_count >= 2;
  }

  GroupClient client;

 private:
  std::size_t get_backlog_size(int replica_index) const {
    const Channel* channel = channels_[replica_index]->get_channel();
    return channel == nullptr ? 0 : channel->get_backlog_size();
  }

  std::array<std::optional<ChannelClient>, kReplicaCount> channels_;
};

class ReplicatedStore final : public JournalStore {
 public:
  ReplicatedStore(std::vector<std::array<EndpointResolver, 3>> groups, const SecretKey& key)
      : resolvers_(std::move(groups)), key_(key), groups_(resolvers_.size()) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;

 private:
  class Source;
  class Sink;

  GroupConnection& connect_group(const std::string& stream) {
    validate_stream_name(stream);
    const std::size_t index = get_group_index(stream, groups_.size());
    if (!groups_[index]) groups_[index] = std::make_unique<GroupConnection>(loop_, resolvers_[index], key_);
    wait_until([&] { return groups_[index]->has_quorum(); });
    return *groups_[index];
  }

  template <typename Predicate>
  void wait_until(Predicate is_done) {
    while (!is_done()) run_loop(kNever);
  }

  void send_output() {
    loop_.run_due_timers();
    if (get_monotonic_time() - poll_time_ >= kPollPeriod) run_loop(0);
  }

  // Deadlines are checked after the sockets, because the replies may have arrived while the store was idle.
  void run_loop(Timestamp deadline) {
    for (const auto& group : groups_) {
      if (group) deadline = std::min(deadline, group->client.get_wakeup_time());
    }
    loop_.run_once(deadline - get_monotonic_time());
    poll_time_ = get_monotonic_time();
    for (const auto& group : groups_) {
      if (!group || group->client.get_wakeup_time() > poll_time_) continue;
      group->client.handle_wakeup();
      loop_.run_due_timers();
    }
  }

  EventLoop loop_;
  std::vector<std::array<EndpointResolver, 3>> resolvers_;
  SecretKey key_;
  std::vector<std::unique_ptr<GroupConnection>> groups_;
  std::set<const StreamWriter*> writers_;
  Timestamp poll_time_ = 0;
};

class ReplicatedStore::Source final : public BatchSource {
 public:
  Source(ReplicatedStore& store, const std::string& stream, std::uint64_t first_index, ReadMode mode)
      : store_(store), reader_(store.connect_group(stream).client, stream, first_index, mode) {
    store_.send_output();
  }

  bool is_sealed() const override { return reader_.get_ending() == Ending::kSealed; }

 private:
  using Ending = StreamReader::Ending;

  std::optional<RecordBuffer> read_batch() override {
    store_.wait_until([this] { return reader_.has_batch() || reader_.get_ending() != Ending::kNone; });
    if (reader_.has_batch()) {
      RecordBuffer batch = reader_.take_batch();
      store_.send_output();
      return batch;
    }
    if (reader_.get_ending() != Ending::kLost) return std::nullopt;
    throw make_lost_record_error(reader_.get_stream(), reader_.get_lost_index());
  }

  ReplicatedStore& store_;
  StreamReader reader_;
};

class ReplicatedStore::Sink final : public RecordSink {
 public:
  Sink(ReplicatedStore& store, const std::string& stream, bool is_bulk)
      : store_(store),
        group_(store.connect_group(stream)),
        max_uncommitted_size_(is_bulk ? kMaxUncommittedGroupSize : kMaxUncommittedDependentSize),
        writer_(group_.client, stream, is_bulk, get_wall_clock_time(), StreamWriter::Owner::kWriter) {
    store_.send_output();
    store_.writers_.insert(&writer_);
  }
  ~Sink() override { store_.writers_.erase(&writer_); }

  void append_record(ByteSpan record) override {
    wait_until([this] {
      return writer_.get_uncommitted_size() < max_uncommitted_size_ &&
             group_.client.uncommitted_size < kMaxUncommittedGroupSize;
    });
    if (writer_.is_sealed()) throw Error("cannot append to stream {}: it is sealed", writer_.get_stream());
    writer_.append_record(record);
    store_.send_output();
    wait_until([this] { return group_.is_output_sent() || !group_.has_quorum(); });
  }

  void wait_for_commit() override {
    wait_until([this] { return writer_.is_committed(); });
  }

  void seal_stream() override {
    wait_for_commit();
    if (!writer_.is_sealed()) writer_.append_seal();
    wait_for_commit();
  }

  std::uint64_t get_record_count() const override {
    wait_for_takeover();
    return writer_.get_record_count();
  }

  bool is_sealed() const override {
    wait_for_takeover();
    return writer_.is_sealed();
  }

 private:
  using Phase = StreamWriter::Phase;

  template <typename Predicate>
  void wait_until(Predicate is_done) const {
    store_.wait_until([&] {
      const Phase phase = writer_.get_phase();
      if (phase == Phase::kFenced) {
        throw FencedError("stream {} has a writer with a higher epoch", writer_.get_stream());
      }
      if (phase == Phase::kLost) throw make_lost_record_error(writer_.get_stream(), writer_.get_record_count());
      return phase == Phase::kWriting && is_done();
    });
  }

  void wait_for_takeover() const {
    wait_until([] { return true; });
  }

  ReplicatedStore& store_;
  GroupConnection& group_;
  std::size_t max_uncommitted_size_;
  StreamWriter writer_;
};

std::unique_ptr<RecordSource> ReplicatedStore::open_source(const std::string& stream, std::uint64_t first_index,
                                                           ReadMode mode) {
  for (const StreamWriter* writer : writers_) {
    if (writer->get_stream() != stream) continue;
    wait_until([&] { return writer->get_phase() >= StreamWriter::Phase::kWriting; });
  }
  return std::make_unique<Source>(*this, stream, first_index, mode);
}

std::unique_ptr<RecordSink> ReplicatedStore::open_sink(const std::string& stream, StreamClass stream_class) {
  return std::make_unique<Sink>(*this, stream, stream_class == StreamClass::kBulk);
}

}  // namespace

std::unique_ptr<JournalStore> connect_journal(std::vector<std::array<EndpointResolver, 3>> groups,
                                              const SecretKey& key) {
  LOMOND_CHECK(!groups.empty(), "groups is empty");
  return std::make_unique<ReplicatedStore>(std::move(groups), key);
}

}  // namespace lomond
