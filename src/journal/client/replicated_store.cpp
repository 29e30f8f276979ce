#include "journal/client/replicated_store.h"

#include <map>
#include <set>

#include "journal/chain_source.h"
#include "journal/client/journal_connections.h"
#include "journal/client/stream_reader.h"
#include "journal/journal_intervals.h"
#include "journal/writer_epoch.h"

namespace lomond {
namespace {

using namespace journal;

constexpr std::size_t kMaxUncommittedDependentSize = 1 << 20;  // Per stream.
constexpr std::size_t kMaxUncommittedGroupSize = 64 << 20;
// A slice has up to 256 bulk records, which would otherwise each cost a packet per replica.
constexpr std::size_t kMaxUnsentBulkSize = 256 << 10;

class ReplicatedStore final : public JournalStore {
 public:
  explicit ReplicatedStore(JournalAddress address) : connections_(std::move(address)) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;
  std::vector<Bytes> read_records(std::span<const std::string> streams, std::uint64_t index) override;
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;
  std::unique_ptr<RecordSink> start_opening_sink(const std::string& stream, StreamClass stream_class) override;

 private:
  class Source;
  class Sink;

  // The requests of a new session then leave at once. One replica is enough to read committed records, so a
  // group without a quorum delays only the first session.
  GroupClient& connect_group(const std::string& extent) {
    const std::size_t group_index = connections_.find_group(extent);
    if (connections_.conserves_memory()) connections_.close_unread_groups(group_index);
    GroupConnection& group = connections_.get_group(group_index);
    const Timestamp deadline =
        quorum_deadlines_.try_emplace(group_index, get_monotonic_time() + kLinkedTakeoverTimeout).first->second;
    while (!group.has_quorum() && get_monotonic_time() < deadline) connections_.run_loop(deadline);
    if (group.has_quorum()) quorum_deadlines_.erase(group_index);
    connections_.end_waits();
    return group.client;
  }

  template <typename Predicate>
  void wait_until(Predicate is_done) {
    while (!is_done()) connections_.run_loop(kNever);
    connections_.end_waits();
  }

  JournalConnections connections_;
  std::set<const ChainWriter*> writers_;
  std::map<std::size_t, Timestamp> quorum_deadlines_;  // By index, of the groups that were last seen without a quorum.
};

class ReplicatedStore::Source final : public ExtentSource {
 public:
  Source(ReplicatedStore& store, const std::string& stream, std::uint64_t first_index, ReadMode mode,
         std::optional<std::uint64_t> end_index = std::nullopt)
      : store_(store), reader_(store.connect_group(stream), stream, first_index, mode, end_index) {}

  CommittedPrefix get_prefix() const override { return reader_.get_prefix(); }

 private:
  using Ending = StreamReader::Ending;

  std::optional<RecordBuffer> read_batch() override {
    store_.wait_until([this] { return reader_.has_batch() || reader_.get_ending() != Ending::kNone; });
    if (reader_.has_batch()) {
      RecordBuffer batch = reader_.take_batch();
      store_.connections_.send_output();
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
        is_bulk_(is_bulk),
        max_uncommitted_size_(is_bulk ? kMaxUncommittedGroupSize : kMaxUncommittedDependentSize),
        writer_(store.connections_, stream, is_bulk, choose_epoch_number(), ChainWriter::Placement::kFixed) {
    store_.connections_.send_output();
    store_.writers_.insert(&writer_);
  }
  ~Sink() override { store_.writers_.erase(&writer_); }

  void append_record(ByteSpan record) override { append_records({&record, 1}); }

  void append_records(std::span<const ByteSpan> records) override {
    wait_until([this] {
      return writer_.get_uncommitted_size() < max_uncommitted_size_ &&
             writer_.get_group().uncommitted_size < kMaxUncommittedGroupSize;
    });
    if (writer_.is_sealed()) throw Error("cannot append to stream {}: it is sealed", writer_.get_stream());
    writer_.append_records(records);
    writer_.get_group().send_round();
    if (!is_bulk_) store_.connections_.send_output();
    const GroupConnection& group = store_.connections_.get_group(writer_.get_group_index());
    wait_until([&] { return group.is_output_sent(is_bulk_ ? kMaxUnsentBulkSize : 0) || !group.has_quorum(); });
  }

  void wait_for_commit() override {
    wait_until([this] { return writer_.is_committed(); });
  }

  void seal_stream() override {
    wait_for_commit();
    if (!writer_.is_sealed()) writer_.append_seal();
    writer_.get_group().send_round();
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

  bool may_have_lost_records() const override {
    wait_for_takeover();
    return writer_.get_status().may_have_lost_records;
  }

 private:
  using Phase = StreamWriter::Phase;

  template <typename Predicate>
  void wait_until(Predicate is_done) const {
    store_.wait_until(
        [&] { return writer_.get_phase() > Phase::kWriting || (writer_.get_phase() == Phase::kWriting && is_done()); });
    writer_.get_status().check_phase(writer_.get_stream());
  }

  void wait_for_takeover() const {
    wait_until([] { return true; });
  }

  ReplicatedStore& store_;
  const bool is_bulk_;
  std::size_t max_uncommitted_size_;
  ChainWriter writer_;
};

std::unique_ptr<RecordSource> ReplicatedStore::open_source(const std::string& stream, std::uint64_t first_index,
                                                           ReadMode mode) {
  validate_stream_name(stream);
  for (const ChainWriter* writer : writers_) {
    if (writer->get_stream() != stream) continue;
    wait_until([&] { return writer->get_phase() >= StreamWriter::Phase::kWriting; });
  }
  return open_chain(stream, first_index, [this, mode](const std::string& extent, std::uint64_t index) {
    auto source = std::make_unique<Source>(*this, extent, index, mode);
    connections_.send_output();
    return source;
  });
}

std::vector<Bytes> ReplicatedStore::read_records(std::span<const std::string> streams, std::uint64_t index) {
  const ExtentOpener open_extent = [this](const std::string& extent, std::uint64_t extent_index) {
    return std::make_unique<Source>(*this, extent, extent_index, ReadMode::kFollow, extent_index + 1);
  };
  std::vector<std::unique_ptr<RecordSource>> sources;
  for (const std::string& stream : streams) {
    validate_stream_name(stream);
    sources.push_back(open_chain(stream, index, open_extent));
  }
  std::vector<Bytes> records;
  for (const auto& source : sources) records.push_back(copy_next_record(*source, streams[records.size()], index));
  return records;
}

std::unique_ptr<RecordSink> ReplicatedStore::open_sink(const std::string& stream, StreamClass stream_class) {
  std::unique_ptr<RecordSink> sink = start_opening_sink(stream, stream_class);
  sink->wait_for_commit();
  return sink;
}

std::unique_ptr<RecordSink> ReplicatedStore::start_opening_sink(const std::string& stream, StreamClass stream_class) {
  connect_group(stream);
  return std::make_unique<Sink>(*this, stream, stream_class == StreamClass::kBulk);
}

}  // namespace

std::unique_ptr<JournalStore> connect_journal(JournalAddress address) {
  LOMOND_CHECK(!address.replicas.empty(), "address.replicas is empty");
  return std::make_unique<ReplicatedStore>(std::move(address));
}

}  // namespace lomond
