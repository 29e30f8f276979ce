#include "journal/client/chain_writer.h"

#include <algorithm>
#include <utility>

#include "base/planted_bug.h"
#include "journal/journal_intervals.h"

namespace lomond::journal {

ChainWriter::ChainWriter(GroupRouter& router, std::string stream, bool is_bulk, std::uint64_t epoch_number,
                         Placement placement)
    : router_(router),
      stream_(std::move(stream)),
      is_bulk_(is_bulk),
      placement_(placement),
      cursor_{stream_},
      move_interval_(kMinMoveInterval) {
  validate_stream_name(stream_);
  use_writer(open_extent(stream_, epoch_number));
}

std::unique_ptr<StreamWriter> ChainWriter::open_extent(const std::string& extent, std::uint64_t epoch_number,
                                                       StreamWriter::Owner owner) {
  return std::make_unique<StreamWriter>(router_.get_client(router_.find_group(extent)), extent, is_bulk_, epoch_number,
                                        owner);
}

void ChainWriter::use_writer(std::unique_ptr<StreamWriter> writer) {
  previous_writer_ = std::exchange(writer_, std::move(writer));
  group_index_ = router_.find_group(cursor_.extent);
  writer_->set_commit_handler([this](const RecordBatch& records) { handle_commit(records); });
}

StreamWriter::Status ChainWriter::get_status() const {
  StreamWriter::Status status = writer_->get_status();
  if (status.record_count == 0) status.digest = earlier_digest_;
  status.record_count += cursor_.first_index;
  // The writer of an extent confirms it, and its first record proves the link to it.
  status.may_have_lost_records |= is_link_unconfirmed_ && writer_->get_adopted_length() == 0;
  return status;
}

void ChainWriter::handle_commit(RecordBatch records) {
  previous_writer_.reset();
  records.first_index += cursor_.first_index;
  records.end_index += cursor_.first_index;
  if (get_phase() == Phase::kLinked) {
    follow_link();
    if (get_phase() < Phase::kWriting) return;
    records = {cursor_.first_index, cursor_.first_index};
  } else if (get_phase() != Phase::kWriting) {
    move_.reset();
  } else if (placement_ == Placement::kMovable && is_committed() && !is_sealed()) {
    advance_move();
  }
  if (on_commit_) on_commit_(records);
}

void ChainWriter::follow_link() {
  const Seal link = writer_->get_seal();
  earlier_digest_ = get_status().digest;
  cursor_.follow_link(link, writer_->get_record_count());
  std::optional<Move> move = std::exchange(move_, std::nullopt);
  const bool is_own_link = move && move->link == link;
  is_link_unconfirmed_ = !is_own_link && writer_->get_status().may_have_lost_records;
  if (!is_own_link) return use_writer(open_extent(cursor_.extent, writer_->get_epoch_number()));
  ++get_counter("journal_stream_moves");
  use_writer(std::move(move->writer));
}

// A move advances only at commits, so it needs no timer and never competes with an append.
void ChainWriter::advance_move() {
  const std::span<const std::size_t> local_groups = router_.list_local_groups();
  if (local_groups.empty()) return;
  const Timestamp now = get_group().environment.get_time();
  const bool is_active = now - std::exchange(commit_time_, now) < kMoveTimeout / 4;
  if (move_ && now >= move_->deadline) {
    ++get_counter("journal_abandoned_moves");
    ++failed_move_count_;
    move_.reset();
  }
  if (move_ && move_->writer->is_on_all_replicas()) {
    writer_->append_seal(move_->link);
    if (is_bug_planted("append_before_link_commit")) {
      writer_->set_commit_handler([](const RecordBatch&) {});
      follow_link();
    }
  } else if (!move_ && is_active && now >= next_move_time_) {
    const std::optional<std::size_t> group_index = select_group(local_groups);
    if (!group_index) return;
    const Seal link = make_link(*group_index, get_group().random.draw_bits());
    move_ = {link,
             open_extent(get_linked_extent(stream_, link), writer_->get_epoch_number(), StreamWriter::Owner::kCreator),
             now + kMoveTimeout};
    next_move_time_ = now + std::exchange(move_interval_, std::min(2 * move_interval_, kMaxMoveInterval));
  }
}

// A machine's writers prefer the same group, so that they share its rounds.
std::optional<std::size_t> ChainWriter::select_group(std::span<const std::size_t> local_groups) {
  if (std::ranges::count(local_groups, group_index_) > 0 && !get_group().has_late_replica()) return std::nullopt;
  for (std::size_t rank = 0; rank < local_groups.size(); ++rank) {
    const std::size_t index = local_groups[(failed_move_count_ + rank) % local_groups.size()];
    if (index != group_index_ && !router_.get_client(index).has_late_replica()) return index;
  }
  return std::nullopt;
}

}  // namespace lomond::journal
