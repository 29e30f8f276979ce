#include "journal/relay/relayed_store.h"

#include <sys/eventfd.h>

#include "base/planted_bug.h"
#include "base/profiling/activity_timer.h"
#include "base/profiling/commit_hops.h"
#include "io/injected_faults.h"
#include "io/local_socket.h"
#include "journal/batch_source.h"
#include "journal/client/stream_reader.h"
#include "journal/journal_intervals.h"
#include "journal/relay/relay_protocol.h"
#include "journal/relay/stream_tail.h"
#include "journal/writer_epoch.h"

#include "base/experiment.h"
namespace lomond {
namespace {

using namespace journal;

struct RelayConnection {
  FileDescriptor socket;
  LocalMessage reply;
};

// Returns nullopt if no process has the relay at present.
std::optional<RelayConnection> connect_relay(const std::string& name, const RelayHello& hello) {
  FileDescriptor socket = connect_local(name);
  if (!send_local_message(socket, encode_value(hello))) return std::nullopt;
  std::optional<LocalMessage> reply = receive_local_message(socket);
  if (!reply) return std::nullopt;
  return RelayConnection{std::move(socket), std::move(*reply)};
}

// One mailbox, for as long as its relay lives.
class MailboxClient {
 public:
  MailboxClient(RelayConnection connection, const TaskTable& tasks)
      : socket_(std::move(connection.socket)),
        open_reply_(decode_value<OpenWriterReply>(connection.reply.bytes)),
        turn_signal_(tasks.slots.at(open_reply_.task_index).turn_signal),
        mailbox_mapping_(connection.reply.descriptors.at(0).get(), true),
        doorbell_mapping_(connection.reply.descriptors.at(1).get(), true),
        wakeup_(std::move(connection.reply.descriptors.at(2))) {}

  void send_request(RelayRequest request, ByteSpan payload, double progress) {
    // The relay may belong to a host that has no such fault.
    while (faults_.is_send_blocked || faults_.is_receive_blocked) sleep_for(kMaxRelayRetryDelay);
    append_time_ =
        request == RelayRequest::kRecordEnd && progress != kBackgroundProgress ? get_monotonic_time() : kNever;
    mailbox_.x_post = append_time_, mailbox_.x_wake = x_wake_;
    mailbox_.post_request(request, payload, progress);
    if (doorbell_.announce_request(open_reply_.mailbox_index, progress)) eventfd_write(wakeup_.get(), 1);
  }

  // Returns nullopt if the relay has ended.
  std::optional<StreamWriter::Status> wait_for_reply() {
    const ScopedActivity activity(Activity::kCommit);
    const Timestamp wait_time = get_monotonic_time();
    while (!has_reply()) {
      if (turn_signal_.wait_for(kRelayCheckPeriod, [this] { return has_reply() || mailbox_.has_early_turn; })) {
        poll_reply();
        continue;
      }
      if (is_closed_by_peer(socket_)) return std::nullopt;
      doorbell_.announce_request(open_reply_.mailbox_index, kRealTimeProgress);
      eventfd_write(wakeup_.get(), 1);
    }
    x_wake_ = get_monotonic_time(); x_task = open_reply_.task_index; x_critical = mailbox_.x_critical;
    record_commit({append_time_, mailbox_.round_time, mailbox_.commit_time, wait_time});
    return mailbox_.status;
  }

  ByteSpan get_payload() const { return mailbox_.get_payload(); }

 private:
  bool has_reply() const { return mailbox_.request == RelayRequest::kNone; }

  void poll_reply() {
    if (has_reply()) return;
    const Timestamp deadline = get_monotonic_time() + kMaxEarlyTurnWait;
    while (!has_reply() && get_monotonic_time() < deadline) __builtin_ia32_pause();
    if (!has_reply()) mailbox_.has_early_turn = false;
  }

  FileDescriptor socket_;
  Timestamp x_wake_ = 1;
  OpenWriterReply open_reply_;
  const Futex& turn_signal_;
  SharedMapping mailbox_mapping_;
  SharedMapping doorbell_mapping_;
  FileDescriptor wakeup_;
  RelayMailbox& mailbox_ = *mailbox_mapping_.get_data<RelayMailbox>();
  RelayDoorbell& doorbell_ = *doorbell_mapping_.get_data<RelayDoorbell>();
  const InjectedFaults& faults_ = get_injected_faults();
  Timestamp append_time_ = kNever;  // Of the requested record, if it is a dependent commit.
};

// Writes one record or the seal at a time, through whichever process has the relay.
class RelayedWriter {
 public:
  explicit RelayedWriter(RelayedStream relayed) : relayed_(std::move(relayed)) { status_ = open_mailbox(); }

  // Both require that finish_request has returned an unsealed stream.
  void start_seal() { start_request(RelayRequest::kSeal, {}); }
  void start_record(ByteSpan record) { start_request(RelayRequest::kRecordEnd, record); }

  const StreamWriter::Status& finish_request() {
    while (request_ != RelayRequest::kNone) {
      if (const auto status = mailbox_ ? mailbox_->wait_for_reply() : std::nullopt; status && !status->is_superseded) {
        end_request(*status);
      } else {
        recover_request();
      }
    }
    status_.check_phase(relayed_.stream);
    return status_;
  }

  const std::string& get_stream() const { return relayed_.stream; }

 private:
  static constexpr std::size_t kPartSize = sizeof(RelayMailbox::payload);

  StreamWriter::Status open_mailbox() {
    const ScopedActivity activity(Activity::kCommit);
    for (Duration delay = kMillisecond;; delay = std::min(2 * delay, kMaxRelayRetryDelay)) {
      mailbox_.reset();
      const WriterHello hello{relayed_.stream, choose_epoch_number(), relayed_.host_id, relayed_.has_steps};
      if (std::optional<RelayConnection> connection = connect_relay(relayed_.relay_name, hello)) {
        const auto status = mailbox_.emplace(std::move(*connection), relayed_.tasks).wait_for_reply();
        if (status && !status->is_superseded) return *status;
      }
      sleep_for(delay);
    }
  }

  void start_request(RelayRequest request, ByteSpan record) {
    request_ = request;
    if (record.size() > kPartSize) long_record_.assign(record.begin(), record.end());
    for (; record.size() > kPartSize; record = record.subspan(kPartSize)) {
      mailbox_->send_request(RelayRequest::kRecordPart, record.first(kPartSize), kRealTimeProgress);
      if (!mailbox_->wait_for_reply()) return mailbox_.reset();
    }
    mailbox_->send_request(request, record,
                           request == RelayRequest::kSeal ? kRealTimeProgress : relayed_.read_progress());
  }

  void end_request(const StreamWriter::Status& status) {
    status_ = status;
    request_ = RelayRequest::kNone;
    long_record_ = Bytes();
  }

  // The takeover decides whether the request has taken effect.
  void recover_request() {
    Bytes record = std::exchange(long_record_, {});
    if (record.empty()) append_bytes(record, mailbox_->get_payload());
    StreamWriter::Status status = open_mailbox();
    if (status.phase != StreamWriter::Phase::kWriting) return end_request(status);
    if (status.record_count == status_.record_count && !status.is_sealed) return start_request(request_, record);
    const bool is_seal = request_ == RelayRequest::kSeal;
    // The record may be the first of an extent.
    const bool has_request =
        status.record_count == status_.record_count + (is_seal ? 0 : 1) &&
        (is_seal || status.digest == hash_bytes(record, status_.digest) || status.digest == hash_bytes(record, 0));
    if (status.is_sealed != is_seal || !has_request) status.phase = StreamWriter::Phase::kFenced;
    end_request(status);
  }

  const RelayedStream relayed_;
  std::optional<MailboxClient> mailbox_;
  StreamWriter::Status status_;  // As of the last reply.
  RelayRequest request_ = RelayRequest::kNone;
  Bytes long_record_;  // The requested record, unless the mailbox holds all of it.
};

class RelayedSink final : public RecordSink {
 public:
  explicit RelayedSink(const RelayedStream& relayed) : writer_(relayed) { writer_.finish_request(); }

  void append_record(ByteSpan record) override {
    if (is_sealed()) throw Error("cannot append to stream {}: it is sealed", writer_.get_stream());
    validate_record_size(record);
    writer_.start_record(record);
  }

  void wait_for_commit() override { writer_.finish_request(); }

  void seal_stream() override {
    if (!is_sealed()) writer_.start_seal();
    writer_.finish_request();
  }

  std::uint64_t get_record_count() const override { return writer_.finish_request().record_count; }
  bool is_sealed() const override { return writer_.finish_request().is_sealed; }
  bool may_have_lost_records() const override { return writer_.finish_request().may_have_lost_records; }

 private:
  mutable RelayedWriter writer_;
};

// Reads from the stream's tail while that holds the next record, and otherwise from the replicas.
class LocalFollower final : public RecordSource {
 public:
  LocalFollower(JournalStore& store, std::string relay_name, std::string stream, std::uint64_t first_index)
      : store_(store), relay_name_(std::move(relay_name)), stream_(std::move(stream)), next_index_(first_index) {}

  std::optional<ByteSpan> read_record() override {
    if (is_bug_planted("skip_followed_record")) {
      static int record_count = 0;
      if (++record_count == 40) read_record();
    }
    if (decoder_.is_at_end() && !is_sealed_) read_tail();
    if (!decoder_.is_at_end()) return decoder_.read<ByteSpan>();
    if (is_sealed_) return std::nullopt;
    if (!replica_source_) replica_source_ = store_.open_source(stream_, next_index_, ReadMode::kFollowInBatches);
    const std::optional<ByteSpan> record = replica_source_->read_record();
    is_sealed_ = !record;
    ++next_index_;
    replica_record_count_ += record ? 1 : 0;
    return record;
  }

  bool is_sealed() const override { return is_sealed_; }

 private:
  using enum StreamTail::State;

  // Returns without records or the seal if the replicas must supply the next one.
  void read_tail() {
    const Timestamp start_time = get_monotonic_time();
    for (Timestamp now = start_time; attach_tail(now); now = get_monotonic_time()) {
      const StreamTail::State state = tail_->get_state();
      if (replica_source_ && !tail_->is_recent(next_index_)) return;
      if (next_index_ < tail_->get_end_index()) return take_records();
      is_sealed_ = state == kSealed;
      if (state != kWriting || now - start_time > kMaxTailSilence) return;
      replica_source_.reset();
      tail_->wait_for_records(std::max(get_follower_pause(now - open_time_), kMillisecond));
    }
  }

  bool attach_tail(Timestamp now) {
    if (now < check_time_) return tail_.has_value();
    check_time_ = now + kRelayCheckPeriod;
    if (!is_closed_by_peer(socket_)) return true;
    tail_.reset();
    std::optional<RelayConnection> connection = connect_relay(relay_name_, FollowerHello{stream_});
    if (!connection) return false;
    socket_ = std::move(connection->socket);
    tail_.emplace(connection->reply.descriptors.at(0), false);
    return true;
  }

  void take_records() {
    records_ = tail_->read_records(next_index_);
    if (!records_) return;
    replica_source_.reset();
    const RecordBatch batch = records_->get_batch();
    decoder_ = Decoder(batch.records);
    next_index_ = batch.end_index;
    tail_record_count_ += batch.end_index - batch.first_index;
  }

  JournalStore& store_;
  const std::string relay_name_;
  const std::string stream_;
  const Timestamp open_time_ = get_monotonic_time();
  std::uint64_t next_index_;  // After those in decoder_.
  bool is_sealed_ = false;
  std::unique_ptr<RecordSource> replica_source_;
  FileDescriptor socket_;
  Timestamp check_time_ = 0;
  std::optional<StreamTail> tail_;
  std::optional<RecordBuffer> records_;
  Decoder decoder_;
  Counter& tail_record_count_ = get_counter("records_followed_locally");
  Counter& replica_record_count_ = get_counter("records_followed_remotely");
};

}  // namespace

std::unique_ptr<RecordSource> RelayedStore::open_source(const std::string& stream, std::uint64_t first_index,
                                                        ReadMode mode) {
  if (mode != ReadMode::kFollowInBatches || !relayed_.follows_locally)
    return store_.open_source(stream, first_index, mode);
  return std::make_unique<LocalFollower>(store_, relayed_.relay_name, stream, first_index);
}

std::unique_ptr<RecordSink> RelayedStore::open_sink(const std::string& stream, StreamClass stream_class) {
  if (stream != relayed_.stream) return store_.open_sink(stream, stream_class);
  return std::make_unique<RelayedSink>(relayed_);
}

}  // namespace lomond
