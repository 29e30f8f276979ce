// The state machine of a stream's writer across groups. It takes over the last extent of the chain, and may move the
// stream to a better group. See journal/decisions/stream-extents.md.
#pragma once

#include <memory>

#include "journal/client/stream_writer.h"

namespace lomond::journal {

// A client's groups. No member calls back into a writer.
class GroupRouter {
 public:
  virtual ~GroupRouter() = default;
  virtual std::size_t find_group(const std::string& extent) const = 0;
  // Starts connecting on first use. The result outlives its writers.
  virtual GroupClient& get_client(std::size_t group_index) = 0;
  // Returns the groups that have a replica on this machine. The result is valid until the next call.
  virtual std::span<const std::size_t> list_local_groups() = 0;
};

// The members that StreamWriter has too mean the same, for the whole stream.
class ChainWriter {
 public:
  using Phase = StreamWriter::Phase;

  // With kMovable, it moves the stream to a local group whose replicas all answer, if its group is no such one. Appends
  // then require is_committed, which stays false from the last commit in one group until the next can be used.
  enum class Placement : std::uint8_t { kFixed, kMovable };

  ChainWriter(GroupRouter& router, std::string stream, bool is_bulk, std::uint64_t epoch_number, Placement placement);
  ChainWriter(const ChainWriter&) = delete;
  ChainWriter& operator=(const ChainWriter&) = delete;

  void append_record(ByteSpan record) { append_records({&record, 1}); }
  void append_records(std::span<const ByteSpan> records) { writer_->append_records(records); }
  void append_seal() { writer_->append_seal(kFinalSeal); }
  void x_first(bool v) { if (writer_) writer_->x_first = v; }
  void set_urgent(bool is_urgent) { writer_->set_urgent(is_urgent); }

  // The digests of the records start at 0 in each extent. `handler` is also called, without records, after a move.
  void set_commit_handler(std::function<void(const RecordBatch&)> handler) { on_commit_ = std::move(handler); }

  // The group that takes the next append.
  GroupClient& get_group() const { return writer_->get_group(); }
  std::size_t get_group_index() const { return group_index_; }
  Phase get_phase() const { return writer_->get_phase(); }
  const std::string& get_stream() const { return stream_; }
  std::uint64_t get_record_count() const { return cursor_.first_index + writer_->get_record_count(); }
  bool is_sealed() const { return writer_->get_seal() == kFinalSeal; }
  bool is_committed() const { return writer_->is_committed(); }
  std::size_t get_uncommitted_size() const { return writer_->get_uncommitted_size(); }
  // Its digest is that of the last extent that has records.
  StreamWriter::Status get_status() const;

 private:
  // The writer of a new, empty extent, to which no link leads yet.
  struct Move {
    Seal link;
    std::unique_ptr<StreamWriter> writer;
    Timestamp deadline;
  };

  std::unique_ptr<StreamWriter> open_extent(const std::string& extent, std::uint64_t epoch_number,
                                            StreamWriter::Owner owner = StreamWriter::Owner::kWriter);
  void use_writer(std::unique_ptr<StreamWriter> writer);
  void handle_commit(RecordBatch records);
  void follow_link();
  void advance_move();
  std::optional<std::size_t> select_group(std::span<const std::size_t> local_groups);

  GroupRouter& router_;
  const std::string stream_;
  const bool is_bulk_;
  const Placement placement_;
  ExtentCursor cursor_;
  std::size_t group_index_ = 0;
  std::uint64_t earlier_digest_ = 0;
  bool is_link_unconfirmed_ = false;  // A rebuild may have revived it after another writer had replaced it.
  std::unique_ptr<StreamWriter> writer_;
  std::unique_ptr<StreamWriter> previous_writer_;  // It cannot be destroyed during its own commit handler.
  std::function<void(const RecordBatch&)> on_commit_;

  std::optional<Move> move_;
  std::size_t failed_move_count_ = 0;
  Timestamp commit_time_ = 0;
  Timestamp next_move_time_ = 0;
  Duration move_interval_;
};

}  // namespace lomond::journal
