// The part of Replica that talks to its peers: gossip, transfers and recovery.
#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "journal/replica/replica.h"
#include "journal/writer_epoch.h"

namespace lomond::journal {
namespace {
constexpr std::size_t kMaxTransfersPerPeer = 32;
constexpr std::size_t kTransferSizeInBlocks = 8;
// After this long without an answer, the other peer is asked too. A commit may be waiting for a serving replica, while
// the transfers of a recovery wait for each other.
constexpr std::uint64_t kTransferTimeoutTicks = 2;
constexpr std::uint64_t kRecoveryTransferTimeoutTicks = 80;
constexpr std::size_t kMaxRestoredSize = 8 << 20;  // Of salvaged records, per batch.

// Returns the range of the salvaged updates whose positions exceed that of `log`.
std::pair<SalvagedUpdates::const_iterator, SalvagedUpdates::const_iterator> find_later_updates(const SalvageFile& file,
                                                                                               const StreamLog& log) {
  const auto entry = file.get_streams().find(log.name);
  if (entry == file.get_streams().end()) return {};
  return {entry->second.upper_bound({log.state.get_position(), UINT64_MAX}), entry->second.end()};
}
}  // namespace

void Replica::handle_peer_connect(int peer_index) {
  network_.send_to_peer(peer_index, SubscribeRequest{static_cast<std::uint8_t>(replica_index_),
                                                     incarnations_[replica_index_], file_loss_.rebuild_number});
  // The peer may have left or reached this machine, and subscribed before its move was known here.
  if (is_serving_ && view_ != make_view()) send_view();
}

void Replica::handle_peer_disconnect(int peer_index) {
  peers_[peer_index] = {};
  for (Stream& stream : streams_) stream.peers[peer_index] = {};
  are_transfers_due_ = true;
}

void Replica::handle_peer_reply(int peer_index, const Reply& reply) {
  if (const auto* gossip = std::get_if<GossipReply>(&reply)) {
    handle_gossip(peer_index, *gossip);
  } else if (const auto* transfer = std::get_if<TransferReply>(&reply)) {
    handle_transfer(peer_index, *transfer);
  } else {
    throw Error("replica {} sent the unexpected reply type {}", peer_index, reply.index());
  }
  are_transfers_due_ = true;
}

void Replica::handle_message(ConnectionId connection_id, const SubscribeRequest& request) {
  if (std::ranges::count(peer_indices_, request.replica_index) == 0) {
    throw Error("replica_index={} is not a peer of replica {}", request.replica_index, replica_index_);
  }
  learn_incarnation(request.replica_index, request.incarnation);
  file_loss_.rebuild_number = std::max(file_loss_.rebuild_number, request.rebuild_number);
  if (storage_.is_repaired()) mark_rebuild();
  subscriber_incarnations_[connection_id] = request.incarnation;
  GossipReply gossip{incarnations_, request.incarnation, true};
  gossip.has_lost_files = file_loss_.has_lost_files && !is_serving_;
  gossip.has_damaged_log = file_loss_.has_damaged_log && !is_serving_;
  for (const Stream& stream : streams_) {
    if (stream.state.is_created()) gossip.reports.push_back(make_report(stream));
  }
  network_.send_reply(connection_id, std::move(gossip));
}

// A restarted peer recovers only what this replica has now. Clients must therefore learn of the restart before any
// later reply, which they would otherwise combine with one that the peer has forgotten.
void Replica::learn_incarnation(int peer_index, std::uint64_t incarnation) {
  if (incarnation <= incarnations_[peer_index]) return;
  incarnations_[peer_index] = incarnation;
  if (is_serving_) send_view();
}

Incarnations Replica::make_view() const {
  Incarnations view = incarnations_;
  for (const int peer_index : peer_indices_) {
    if (network_.is_colocated(peer_index)) view[peer_index] = 0;
  }
  return view;
}

void Replica::send_view() {
  view_ = make_view();
  for (const auto& [connection_id, client] : clients_) network_.send_reply(connection_id, ViewReply{view_});
}

StreamReport Replica::make_report(const Stream& stream) const {
  return {stream.stored.index, stream.stored.log.name, stream.state, stream.vote, has_restorable_update(stream)};
}

// Ends the tick for changed_streams_. A full report also asks the peers for theirs, which a reader needs if the writer
// has announced no commit since the last tick.
void Replica::send_due_gossip() {
  if (!gossip_tick_ && !changed_streams_.empty()) gossip_tick_ = tick_ + kGossipPeriodTicks;
  std::vector<std::size_t> due_streams;
  for (const std::size_t index : changed_streams_) {
    Stream& stream = streams_[index];
    stream.is_changed = false;
    stream.needs_full_report |= !stream.waiting_reads.empty() && stream.state.commit_length < stream.state.get_length();
    if (stream.needs_full_report || stream.requested_length > 0) {
      stream.is_unreported = false;
      due_streams.push_back(index);
    }
  }
  changed_streams_.clear();
  if (gossip_tick_ == tick_) {
    gossip_tick_.reset();
    for (const Stream& stream : streams_) {
      if (stream.is_unreported) due_streams.push_back(stream.stored.index);
    }
  }
  if (!due_streams.empty()) send_gossip(due_streams);
}

void Replica::report_progress() {
  for (Stream& stream : streams_) {
    if (stream.is_unreported) mark_changed(stream, true);
  }
}

void Replica::send_gossip(const std::vector<std::size_t>& stream_indices) {
  Reply reply = GossipReply{incarnations_, 0, false};
  auto& gossip = std::get<GossipReply>(reply);
  gossip.progress_reports.reserve(stream_indices.size());
  for (const std::size_t index : stream_indices) {
    Stream& stream = streams_[index];
    const StreamState& state = stream.state;
    stream.is_unreported = false;
    if (stream.vote.length >= stream.requested_length) stream.requested_length = 0;
    if (std::exchange(stream.needs_full_report, false) || !state.is_created() || state.is_sealed() ||
        stream.vote.epoch != state.fence_epoch) {
      gossip.reports.push_back(make_report(stream));
    } else {
      gossip.progress_reports.push_back({index, state.record_count, state.commit_length, stream.vote.length});
    }
  }
  for (const auto& [connection_id, incarnation] : subscriber_incarnations_) {
    gossip.subscriber_incarnation = incarnation;
    network_.send_reply(connection_id, reply);
  }
}

void Replica::handle_gossip(int peer_index, const GossipReply& gossip) {
  if (gossip.subscriber_incarnation != incarnations_[replica_index_]) return;
  if (gossip.incarnations[replica_index_] > incarnations_[replica_index_]) {
    return raise_incarnation(gossip.incarnations[replica_index_]);
  }
  peers_[peer_index].incarnation = gossip.incarnations[peer_index];
  learn_incarnation(peer_index, gossip.incarnations[peer_index]);
  if (gossip.is_complete) {
    peers_[peer_index].has_lost_files = gossip.has_lost_files;
    peers_[peer_index].has_damaged_log = gossip.has_damaged_log;
  }
  for (const StreamReport& report : gossip.reports) {
    Stream& stream = get_stream(report.stream);
    PeerStream& peer = stream.peers[peer_index];
    peer.state = report.state;
    peer.vote = report.vote;
    peer.has_restorable_update = report.has_restorable_update;
    if (gossip.is_complete) {
      peer.recovery_position = report.state.get_position();
      peer.recovery_fence = report.state.fence_epoch;
    }
    if (storage_.is_repaired()) raise_fence(stream, report.state.fence_epoch, report.state.is_bulk);
    peers_[peer_index].streams[report.stream_index] = &stream;
    if (!gossip.is_complete) {
      if (stream.vote.length < report.state.get_length()) stream.requested_length = report.state.get_length();
      if (stream.is_unreported) mark_changed(stream, true);
    }
    compare_with_peer(stream, peer_index);
  }
  for (const ProgressReport& report : gossip.progress_reports) {
    const auto position = peers_[peer_index].streams.find(report.stream_index);
    if (position == peers_[peer_index].streams.end()) {
      throw Error("replica {} reported progress of the unknown stream_index={}", peer_index, report.stream_index);
    }
    PeerStream& peer = position->second->peers[peer_index];
    peer.state.record_count = report.record_count;
    peer.state.commit_length = report.commit_length;
    peer.vote = {peer.state.fence_epoch, report.vote_length};
    peer.has_restorable_update = false;  // Only a replica that has recovered votes.
    compare_with_peer(*position->second, peer_index);
  }
}

void Replica::compare_with_peer(Stream& stream, int peer_index) {
  const PeerStream& peer = stream.peers[peer_index];
  stream.max_peer_length = std::max({stream.max_peer_length, peer.vote.length, peer.state.commit_length});
  update_commit_length(stream);
  if (can_copy_log(stream, peer.state) && lagging_streams_.insert(stream.stored.index).second) {
    stream.transfer_due_tick = tick_ + kTransferDelayTicks;
  }
}

void Replica::raise_incarnation(std::uint64_t known_incarnation) {
  std::uint64_t& incarnation = incarnations_[replica_index_];
  const bool has_moved = has_later_assignment(known_incarnation, incarnation);
  if (has_moved) report_later_assignment();
  if (is_serving_ || has_moved) {
    throw SupersededError(fmt::format("incarnation {} of replica {} has superseded incarnation {}", known_incarnation,
                                      replica_index_, incarnation));
  }
  ++get_counter("journal_incarnation_retries");
  incarnation = known_incarnation + 1 + (mix_bits(incarnation) >> 44);
  for (const int peer_index : peer_indices_) {
    peers_[peer_index].incarnation = 0;
    handle_peer_connect(peer_index);
  }
}

// Two votes in one epoch are a commit, whether or not the writer is alive to announce it.
void Replica::update_commit_length(Stream& stream) {
  std::uint64_t& commit_length = stream.state.commit_length;
  const std::uint64_t previous_length = commit_length;
  for (const int peer_index : peer_indices_) {
    const PeerStream& peer = stream.peers[peer_index];
    merge_commit_length(stream.state, peer.state);
    if (peers_[peer_index].incarnation == view_[peer_index] && peer.vote.epoch == stream.vote.epoch) {
      commit_length = std::max(commit_length, std::min(peer.vote.length, stream.vote.length));
    }
  }
  if (commit_length == previous_length) return;
  stream.stored.log.check_invariants();
  mark_changed(stream, false);
  std::erase_if(stream.waiting_reads,
                [&](const WaitingRead& read) { return !read.is_batched && answer_read(stream, read); });
}

bool Replica::can_copy_log(const Stream& stream, const StreamState& source) {
  return source.get_position() > stream.state.get_position() &&
         get_common_length(stream.state, source) >= stream.state.commit_length;
}

bool Replica::has_both_reports() const {
  return std::ranges::all_of(peer_indices_, [this](int index) { return peers_[index].incarnation != 0; });
}

bool Replica::is_synchronized() const {
  return std::ranges::all_of(peer_indices_, [this](int index) {
    const auto is_equal = [index](const Stream& stream) {
      return stream.peers[index].state.get_position() == stream.state.get_position();
    };
    return peers_[index].incarnation == 0 || std::ranges::all_of(streams_, is_equal);
  });
}

void Replica::request_transfers() {
  // Records that were stored before a forgotten fence is restored would look like a vote to a reader of the disk.
  if (storage_.is_backlog_full() || (!is_serving_ && !has_both_reports())) return;
  std::erase_if(lagging_streams_, [this](std::size_t index) {
    const Stream& stream = streams_[index];
    return std::ranges::none_of(stream.peers, [&](const PeerStream& peer) { return can_copy_log(stream, peer.state); });
  });
  // Round-robin, so that busy streams cannot starve the others.
  std::vector<std::size_t> indices(lagging_streams_.begin(), lagging_streams_.end());
  std::ranges::rotate(indices, std::ranges::upper_bound(indices, last_transfer_index_));
  for (const std::size_t index : indices) {
    Stream& stream = streams_[index];
    if (!stream.writer || stream.writer->first_dropped_index || tick_ >= stream.transfer_due_tick) {
      request_transfer(stream);
    }
  }
}

void Replica::request_transfer(Stream& stream) {
  const std::uint64_t timeout_ticks = is_serving_ ? kTransferTimeoutTicks : kRecoveryTransferTimeoutTicks;
  const auto get_rank = [&](int index) {
    return std::pair(stream.peers[index].state.get_position(), kMaxTransfersPerPeer - peers_[index].transfer_count);
  };
  std::optional<int> source_index;
  for (const int peer_index : peer_indices_) {
    const PeerStream& peer = stream.peers[peer_index];
    if (peer.transfer_tick && tick_ < *peer.transfer_tick + timeout_ticks) return;
    if (peer.transfer_tick || peers_[peer_index].transfer_count == kMaxTransfersPerPeer) continue;
    if (can_copy_log(stream, peer.state) && (!source_index || get_rank(peer_index) > get_rank(*source_index)))
      source_index = peer_index;
  }
  if (!source_index) return;
  stream.peers[*source_index].transfer_tick = tick_;
  ++peers_[*source_index].transfer_count;
  last_transfer_index_ = stream.stored.index;
  network_.send_to_peer(*source_index, TransferRequest{stream.stored.log.name, stream.state});
}

void Replica::handle_message(ConnectionId connection_id, const TransferRequest& request) {
  const Stream& stream = get_stream(request.stream);
  const StreamState& state = stream.state;
  const std::uint64_t first_index = std::min(get_common_length(state, request.log), state.record_count);
  storage_.read_records(stream.stored, first_index, state.record_count,
                        kTransferSizeInBlocks * storage_.get_block_size(),
                        [this, connection_id, name = request.stream, state](const RecordBatch& batch) {
                          network_.send_reply(connection_id, TransferReply{name, state, batch});
                        });
}

// To a peer, this is a transfer that it has not requested.
void Replica::forward_batch(const Stream& stream, const RecordBatch& batch) {
  const Reply reply = TransferReply{stream.stored.log.name, stream.state, batch, true};
  for (const auto& [connection_id, incarnation] : subscriber_incarnations_) network_.send_reply(connection_id, reply);
}

void Replica::handle_transfer(int peer_index, const TransferReply& transfer) {
  // request_transfers would not have asked for it.
  if (transfer.is_forwarded && (!is_serving_ || storage_.is_backlog_full())) return;
  verify_batch(transfer.batch);
  Stream& stream = get_stream(transfer.stream);
  if (!transfer.is_forwarded) {
    LOMOND_CHECK(peers_[peer_index].transfer_count > 0, "stream {}: replica {} sent a transfer, but transfer_count=0",
                 transfer.stream, peer_index);
    stream.peers[peer_index].transfer_tick.reset();
    --peers_[peer_index].transfer_count;
  }
  raise_fence(stream, transfer.log.fence_epoch, transfer.log.is_bulk);
  // Either log may have changed since the request.
  const RecordBatch& batch = transfer.batch;
  const std::optional<std::uint64_t> first_index = find_copy_start(stream, transfer.log, batch);
  if (!first_index) return;
  if (transfer.is_forwarded) stream.transfer_due_tick = tick_ + kTransferDelayTicks;
  get_counter(transfer.is_forwarded ? "journal_forwarded_records" : "journal_transferred_records") +=
      batch.end_index - *first_index;
  copy_log(stream, transfer.log, slice_batch(batch, *first_index, batch.end_index));
  lagging_streams_.insert(stream.stored.index);
  if (!is_serving_) restore_salvaged_updates();
}

// Returns the index from which `batch`, a part of the log `source`, continues the stream. Reads only its bounds.
std::optional<std::uint64_t> Replica::find_copy_start(const Stream& stream, const StreamState& source,
                                                      const RecordBatch& batch) {
  if (!can_copy_log(stream, source)) return std::nullopt;
  const std::uint64_t index = std::min(get_common_length(stream.state, source), source.record_count);
  return batch.first_index <= index && index <= batch.end_index ? std::optional(index) : std::nullopt;
}

// A salvaged update is a part of a log that this replica once had, so it is as safe to copy as a delayed transfer.
void Replica::restore_salvaged_updates() {
  if (storage_.is_backlog_full() || !has_both_reports()) return;
  std::size_t restored_size = 0;
  for (const auto& [name, updates] : storage_.get_salvage_file().get_streams()) {
    Stream& stream = get_stream(name);
    for (auto entry = find_later_updates(storage_.get_salvage_file(), stream.stored.log).first; entry != updates.end();
         ++entry) {
      const StreamUpdate& update = entry->second.update;
      const std::optional<std::uint64_t> first_index = find_copy_start(stream, update.state, update.make_batch({}));
      if (!first_index) continue;
      const RecordBuffer records = storage_.get_salvage_file().read_records(entry->second);
      get_counter("journal_salvaged_records") += update.state.record_count - *first_index;
      copy_log(stream, update.state, slice_batch(records.get_batch(), *first_index, update.state.record_count));
      stream.salvaged_position = stream.state.get_position();
      restored_size += records.get_size();
      if (restored_size >= kMaxRestoredSize) return;  // The end of their write causes the next call.
    }
  }
}

bool Replica::has_restorable_update(const Stream& stream) const {
  const auto updates = find_later_updates(storage_.get_salvage_file(), stream.stored.log);
  return std::any_of(updates.first, updates.second, [&](const auto& salvaged) {
    const StreamUpdate& update = salvaged.second.update;
    return find_copy_start(stream, update.state, update.make_batch({})).has_value();
  });
}

// A gap is final only once all three logs are equal, and no replica's salvage file continues them.
bool Replica::is_repair_pending(const Stream& stream) const {
  if (stream.stored.flushed_position < stream.salvaged_position || has_restorable_update(stream)) return true;
  const auto updates = find_later_updates(storage_.get_salvage_file(), stream.stored.log);
  const bool has_gap = updates.first != updates.second || is_lost(stream);
  return has_gap && std::ranges::any_of(peer_indices_, [&](int index) {
           const PeerStream& peer = stream.peers[index];
           return peer.has_restorable_update || peer.state.get_position() != stream.state.get_position();
         });
}

// The third replica may lack commits of the other two. If the run has no record, its first launch ended before it had
// created all directories.
void Replica::check_lost_files() const {
  if (streams_.empty() && !file_loss_.has_run_records) return;
  for (const int peer_index : peer_indices_) {
    const Peer& peer = peers_[peer_index];
    const bool have_both_lost_files = file_loss_.has_lost_files && peer.has_lost_files;
    if (!have_both_lost_files && !(file_loss_.has_lost_files && peer.has_damaged_log) &&
        !(file_loss_.has_damaged_log && peer.has_lost_files))
      continue;
    throw Error(
        "recovering could lose commits, because replicas {} and {} of the group have both lost {}; give each machine "
        "its former data directory, replace the directory of one of the two with a complete copy, or choose another "
        "--output",
        replica_index_, peer_index, have_both_lost_files ? "files" : "records");
  }
}

// A refused replica must create no file, or a restore that had omitted that file would look complete.
void Replica::repair_storage() {
  check_lost_files();
  storage_.repair_files();
  mark_rebuild();
  for (Stream& stream : streams_) {
    for (const PeerStream& peer : stream.peers) raise_fence(stream, peer.state.fence_epoch, peer.state.is_bulk);
  }
}

// Any commit or fence that this replica has forgotten is also on one of its peers, but it cannot know on which.
void Replica::finish_recovery() {
  if (!has_both_reports()) return;
  check_lost_files();
  if (!is_rebuild_marker_flushed()) return;
  for (const Stream& stream : streams_) {
    for (const PeerStream& peer : stream.peers) {
      if (stream.stored.flushed_position < peer.recovery_position) return;
      if (stream.stored.flushed_fence < peer.recovery_fence) return;
    }
    if (is_repair_pending(stream)) return;
  }
  // A lost record may return with a restored disk, and makes its successors useful again.
  storage_.get_salvage_file().discard_updates(std::ranges::any_of(streams_, is_lost));
  ++get_counter("journal_recoveries");
  is_serving_ = true;
  for (Stream& stream : streams_) acknowledge_flush(stream);
  send_view();
}

}  // namespace lomond::journal
