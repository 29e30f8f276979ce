// Writers and readers that compare everything they learn with what any client has learned before.
#pragma once

#include "base/codec.h"
#include "journal/client/stream_reader.h"
#include "journal/directory/journal_directory.h"
#include "tests/simulation/journal/simulated_cluster.h"

namespace lomond::journal {

class SafetyViolation : public Error {
 public:
  using Error::Error;
};

// The records that any client has seen committed.
struct StreamOracle {
  std::string name;
  bool is_bulk = false;
  std::map<std::uint64_t, Bytes> records;
  std::uint64_t record_count = 0;
  bool is_sealed = false;

  void observe_length(std::uint64_t committed_count, bool has_seal) {
    if ((is_sealed && committed_count > record_count) || (has_seal && committed_count < record_count)) {
      throw SafetyViolation("stream {}: record_count={} contradicts {} and the seal", name, committed_count,
                            record_count);
    }
    record_count = std::max(record_count, committed_count);
    is_sealed |= has_seal;
  }

  void observe_record(std::uint64_t index, ByteSpan record) {
    if (to_text(records.try_emplace(index, record.begin(), record.end()).first->second) != to_text(record)) {
      throw SafetyViolation("stream {}: committed record {} has changed", name, index);
    }
    observe_length(index + 1, false);
  }

  void observe_batch(const RecordBatch& batch) {
    Decoder decoder(batch.records);
    for (std::uint64_t index = batch.first_index; index < batch.end_index; ++index) {
      observe_record(index, decoder.read<ByteSpan>());
    }
  }

  std::uint64_t get_length() const { return record_count + (is_sealed ? 1 : 0); }

  void require_length(std::string_view observer, std::uint64_t length, std::uint64_t expected) const {
    if (length < expected) {
      throw SafetyViolation("stream {}: {} found length={}; {} was committed", name, observer, length, expected);
    }
  }
};

class CheckedWriter {
 public:
  CheckedWriter(ClientNode& client, StreamOracle& oracle, std::uint64_t epoch_number)
      : client(client),
        writer(client.group, oracle.name, oracle.is_bulk, epoch_number, StreamWriter::Owner::kWriter),
        oracle_(oracle),
        initial_length_(oracle.get_length()) {}

  bool is_writing() const { return writer.get_phase() == StreamWriter::Phase::kWriting; }

  void append_random_record() { append_random_records(1); }

  void append_random_records(std::size_t count) {
    std::vector<ByteSpan> records;
    while (records.size() < count) {
      Bytes& record = uncommitted_[writer.get_record_count() + records.size()];
      record.resize(client.group.random.draw_below(60));
      for (std::uint8_t& byte : record) byte = client.group.random.draw_below(256);
      records.emplace_back(record);
    }
    writer.append_records(records);
    client.group.send_round();
  }

  void append_seal() {
    writer.append_seal();
    client.group.send_round();
  }

  // Returns true if the writer has taken over and everything is committed.
  bool check_progress() {
    if (writer.get_phase() == StreamWriter::Phase::kLost) {
      throw SafetyViolation("stream {}: a writer reports a loss", oracle_.name);
    }
    if (is_writing() && !std::exchange(is_adoption_checked_, true)) {
      oracle_.require_length("a writer", writer.get_commit_length(), initial_length_);
    }
    while (!uncommitted_.empty() && uncommitted_.begin()->first < writer.get_commit_length()) {
      const auto entry = uncommitted_.extract(uncommitted_.begin());
      oracle_.observe_record(entry.key(), entry.mapped());
    }
    if (!is_writing() || !writer.is_committed()) return false;
    oracle_.observe_length(writer.get_record_count(), writer.is_sealed());
    return true;
  }

  ClientNode& client;
  StreamWriter writer;

 private:
  StreamOracle& oracle_;
  std::uint64_t initial_length_;
  bool is_adoption_checked_ = false;
  std::map<std::uint64_t, Bytes> uncommitted_;
};

class CheckedReader {
 public:
  CheckedReader(ClientNode& client, StreamOracle& oracle, std::uint64_t first_index, ReadMode mode)
      : CheckedReader(SimulatedRouter({&client}), oracle, first_index, mode) {}

  CheckedReader(SimulatedRouter router, StreamOracle& oracle, std::uint64_t first_index, ReadMode mode)
      : router_(std::move(router)),
        cursor_{oracle.name},
        mode_(mode),
        oracle_(oracle),
        initial_length_(oracle.get_length()),
        next_index_(first_index) {
    open_extent();
  }

  std::uint64_t get_next_index() const { return next_index_; }

  // Returns true at the end.
  bool check_progress() {
    using enum StreamReader::Ending;
    while (reader_->has_batch()) {
      const RecordBuffer records = reader_->take_batch();
      RecordBatch batch = records.get_batch();
      batch.first_index += cursor_.first_index;
      batch.end_index += cursor_.first_index;
      if (batch.first_index != next_index_) {
        throw SafetyViolation("stream {}: a reader got record {}; expected {}", oracle_.name, batch.first_index,
                              next_index_);
      }
      oracle_.observe_batch(batch);
      next_index_ = batch.end_index;
    }
    const StreamReader::Ending ending = reader_->get_ending();
    if (ending == kNone) return false;
    if (ending == kLost) throw SafetyViolation("stream {}: a reader reports a loss", oracle_.name);
    if (const CommittedPrefix prefix = reader_->get_prefix(); is_link(prefix.seal)) {
      cursor_.follow_link(prefix.seal, prefix.record_count);
      open_extent();
      return false;
    }
    oracle_.require_length("a reader", next_index_ + (ending == kSealed ? 1 : 0), initial_length_);
    oracle_.observe_length(next_index_, ending == kSealed);
    return true;
  }

 private:
  void open_extent() {
    reader_ = std::make_unique<StreamReader>(router_.get_client(router_.find_group(cursor_.extent)), cursor_.extent,
                                             cursor_.get_extent_index(next_index_), mode_);
  }

  SimulatedRouter router_;
  ExtentCursor cursor_;
  ReadMode mode_;
  std::unique_ptr<StreamReader> reader_;
  StreamOracle& oracle_;
  std::uint64_t initial_length_;
  std::uint64_t next_index_;
};

// Reads the simulated disks as open_journal_directory reads real ones.
class CheckedDiskReader {
 public:
  explicit CheckedDiskReader(const SimulatedCluster& cluster) {
    for (const ReplicaNode& replica : cluster.replicas) {
      group_.push_back({{}, DiskScanner(PayloadVerification::kAfterManifest), {}, replica.disk});
    }
  }

  // Returns the number of copies that hold every committed record, and the seal if it is committed.
  int check_copies(StreamOracle& oracle) {
    for (ReplicaDirectory& replica : group_) replica.scanner.scan_files(*replica.disk);
    const StreamCopies copies(group_, oracle.name);
    int complete_count = 0;
    for (std::size_t copy_index = 0; copy_index < group_.size(); ++copy_index) {
      std::uint64_t index = 0;
      while (const std::optional<RecordBuffer> records = read_intact_records(copies, copy_index, index)) {
        oracle.observe_batch(records->get_batch());
        index = records->get_batch().end_index;
      }
      complete_count += index >= oracle.record_count && copies.get_state(copy_index).is_sealed() >= oracle.is_sealed;
    }
    return complete_count;
  }

 private:
  static std::optional<RecordBuffer> read_intact_records(const StreamCopies& copies, std::size_t copy_index,
                                                         std::uint64_t index) {
    if (index >= copies.get_state(copy_index).get_committed_record_count()) return std::nullopt;
    try {
      return copies.read_copy(copy_index, index);
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  ReplicaGroup group_;
};

}  // namespace lomond::journal
