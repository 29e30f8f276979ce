#include "journal/replica/replica.h"

#include <algorithm>

#include "base/error.h"
#include "base/planted_bug.h"

#include "base/experiment.h"
namespace lomond::journal {

Replica::Replica(int replica_index, std::uint64_t incarnation, Storage& storage, ReplicaNetwork& network,
                 FileLoss file_loss)
    : replica_index_(replica_index),
      peer_indices_{(replica_index + 1) % kReplicaCount, (replica_index + 2) % kReplicaCount},
      storage_(storage),
      network_(network),
      file_loss_(file_loss) {
  if (is_bug_planted("vote_before_recovery")) is_serving_ = true;
  if (is_serving_ && !storage.is_repaired()) storage.repair_files();
  incarnations_.at(replica_index) = incarnation;
  view_ = incarnations_;
  for (StoredStream& stored : storage.get_streams()) register_stream(stored);
  storage.set_flush_handler([this](StoredStream& stored) { acknowledge_flush(streams_[stored.index]); });
  if (storage.is_repaired()) mark_rebuild();
}

Replica::Stream& Replica::register_stream(StoredStream& stored) {
  streams_.push_back({stored, stored.log.state});
  if (stored.log.name == kRebuildMarker) rebuild_marker_ = &streams_.back();
  return *(streams_by_name_[stored.log.name] = &streams_.back());
}

Replica::Stream& Replica::get_stream(const std::string& name) {
  const auto position = streams_by_name_.find(name);
  return position != streams_by_name_.end() ? *position->second : register_stream(storage_.add_stream(StreamLog(name)));
}

// Returns nullptr if the session has been fenced.
Replica::Stream* Replica::find_written_stream(const Client& client, SessionId session_id) {
  const auto position = client.sessions.find(session_id);
  if (position == client.sessions.end()) return nullptr;
  const std::optional<WriterSession>& writer = position->second->writer;
  return writer && writer->client == &client && writer->key.second == session_id ? position->second : nullptr;
}

void Replica::handle_request(ConnectionId connection_id, const Request& request) {
  if (!is_serving_ && !std::holds_alternative<HelloRequest>(request) &&
      !subscriber_incarnations_.contains(connection_id) && !std::holds_alternative<SubscribeRequest>(request)) {
    throw Error("request type {} arrived before the end of recovery", request.index());
  }
  std::visit([&](const auto& message) { handle_message(connection_id, message); }, request);
}

void Replica::handle_disconnect(ConnectionId connection_id) {
  subscriber_incarnations_.erase(connection_id);
  for (const auto& [session_id, stream] : clients_[connection_id].sessions)
    close_session(*stream, {connection_id, session_id});
  clients_.erase(connection_id);
  std::erase(flushed_client_ids_, connection_id);
  std::erase(appending_client_ids_, connection_id);
}

void Replica::finish_batch() {
  are_lengths_sent_ = false;
  if (!storage_.is_repaired()) {
    if (!has_both_reports()) return;
    repair_storage();
  }
  if (!is_serving_) restore_salvaged_updates();
  if (!is_bug_planted("acknowledge_before_flush")) flush_changes();
  send_flush_replies();
  if (!is_serving_) finish_recovery();
  if (std::exchange(are_transfers_due_, false)) request_transfers();
  request_resends();
  publish_urgent_changes();
}

// Visiting a round's streams again takes about a tenth as long as the write. If they have only been appended to, the
// lengths that append_batch has noted are their votes, and can leave first.
void Replica::flush_changes() {
  const LogWrite log_write = std::exchange(requested_write_, std::nullopt)
                                 .value_or(tick_ < open_round_end_tick_ ? LogWrite::kDeferred : LogWrite::kBySize);
  storage_.flush_changes(log_write, [this] {
    if (x_want_snapshot) {
      std::vector<std::pair<ConnectionId, Reply>> replies;
      if (has_only_appends_) for (const ConnectionId id : appending_client_ids_) replies.emplace_back(id, clients_.at(id).appended_lengths);
      x_early = [this, replies = std::move(replies), early = has_only_appends_] { for (auto& [id, reply] : replies) network_.send_reply(id, reply); are_lengths_sent_ = early; };
      return;
    }
    if (!has_only_appends_) return;
    for (const ConnectionId id : appending_client_ids_) network_.send_reply(id, clients_.at(id).appended_lengths);
    are_lengths_sent_ = true;
  });
  are_lengths_sent_ = false;
  if (storage_.has_deferred_updates()) return;
  for (const ConnectionId id : appending_client_ids_)
    std::get<FlushReply>(clients_.at(id).appended_lengths).lengths.clear();
  appending_client_ids_.clear();
  has_only_appends_ = true;
}

void Replica::send_flush_replies() {
  for (const ConnectionId connection_id : flushed_client_ids_) {
    Reply& reply = clients_.at(connection_id).flushes;
    network_.send_reply(connection_id, reply);
    std::get<FlushReply>(reply).lengths.clear();
  }
  flushed_client_ids_.clear();
}

void Replica::handle_tick() {
  ++tick_;
  for (const std::size_t index : changed_streams_) answer_waiting_reads(streams_[index]);
  send_due_gossip();
  are_transfers_due_ = true;
  finish_batch();
}

bool Replica::is_tick_needed() const {
  return !changed_streams_.empty() || gossip_tick_ || !lagging_streams_.empty() || tick_ < open_round_end_tick_;
}

void Replica::mark_changed(Stream& stream, bool is_urgent) {
  if (is_urgent || stream.state.is_bulk || stream.state.is_sealed()) {
    urgent_streams_.push_back(stream.stored.index);
    return;
  }
  stream.is_unreported = true;
  if (!std::exchange(stream.is_changed, true)) changed_streams_.push_back(stream.stored.index);
}

void Replica::publish_urgent_changes() {
  if (urgent_streams_.empty()) return;
  std::ranges::sort(urgent_streams_);
  urgent_streams_.erase(std::ranges::unique(urgent_streams_).begin(), urgent_streams_.end());
  for (const std::size_t index : urgent_streams_) answer_waiting_reads(streams_[index]);
  send_gossip(urgent_streams_);
  urgent_streams_.clear();
}

void Replica::answer_waiting_reads(Stream& stream) {
  std::erase_if(stream.waiting_reads, [&](const WaitingRead& read) { return answer_read(stream, read); });
}

void Replica::handle_message(ConnectionId connection_id, const HelloRequest& request) {
  if (request.version != kProtocolVersion) {
    throw Error("the client has protocol version {}; expected {}", request.version, kProtocolVersion);
  }
  clients_.try_emplace(connection_id);
  if (is_serving_) network_.send_reply(connection_id, ViewReply{view_});
}

void Replica::handle_message(ConnectionId connection_id, const FenceRequest& request) {
  const SessionKey key{connection_id, request.session_id};
  Stream& stream = get_stream(request.stream);
  if (request.epoch < stream.state.fence_epoch) return send_state(stream, key, request.epoch);
  // A late request on the writer's previous connection must not take the stream from its present one.
  if (stream.writer && stream.writer->epoch == request.epoch && connection_id < stream.writer->key.first) return;
  raise_fence(stream, request.epoch, request.is_bulk);
  Client& client = clients_[connection_id];
  client.sessions[request.session_id] = &stream;
  stream.writer = WriterSession{key, request.epoch, &client};
  has_only_appends_ = false;  // The lengths of its earlier appends are noted for another connection.
  acknowledge_flush(stream);
}

void Replica::handle_message(ConnectionId connection_id, const AdoptRequest& request) {
  Stream* stream = find_written_stream(clients_[connection_id], request.session_id);
  if (stream == nullptr) return;
  stream->writer->rebuild_number = request.rebuild_number;
  if (stream->state.get_position().epoch == stream->writer->epoch) return;
  const StreamState& log = request.log;
  // A replica that lacks some of the records copies the log, with the new epoch, from a peer that has them.
  // The quorum of an adoption from before a rebuild has lost its fences, so another end may have been committed since.
  const bool is_outdated =
      request.rebuild_number < get_rebuild_number() && !is_bug_planted("adopt_log_from_before_rebuild");
  if (is_outdated || get_common_length(stream->state, log) < log.get_length())
    return drop_append(*stream, log.get_length());
  copy_log(*stream, log, {log.record_count, log.record_count, log.digest, log.digest});
  mark_changed(*stream, true);
}

void Replica::handle_message(ConnectionId connection_id, const RoundRequest& request) {
  if (request.part == RoundPart::kLast) trace(kXRead, x_replica, request.appends.size());
  const Client& client = clients_[connection_id];
  // Each append touches other memory. Short loops overlap those cache misses.
  const bool x_prefetch = XVAL("PRE", 1) > 0;
  round_streams_.clear();
  for (const Append& append : request.appends) round_streams_.push_back(find_written_stream(client, append.session_id));
  for (const Stream* stream : round_streams_) {
    if (stream == nullptr) continue;
    if (!x_prefetch) break;
    stream->stored.log.prefetch_tail();
    for (std::size_t offset = 0; offset < sizeof(StoredStream); offset += 64)
      __builtin_prefetch(reinterpret_cast<const char*>(&stream->stored) + offset, 1);
  }
  for (auto next_stream = round_streams_.begin(); const Append& append : request.appends) {
    Stream* stream = *next_stream++;
    if (stream == nullptr) continue;
    append_batch(*stream, append);
    // It must not wait for the open round of another client.
    if (request.part == RoundPart::kWhole && !stream->state.is_bulk) requested_write_ = LogWrite::kBySize;
  }
  if (request.part == RoundPart::kPartial && tick_ >= open_round_end_tick_) open_round_end_tick_ = tick_ + 2;
  if (request.part != RoundPart::kLast) return;
  open_round_end_tick_ = 0;
  requested_write_ = LogWrite::kBlocking;
}

void Replica::append_batch(Stream& stream, const Append& append) {
  StreamState& state = stream.state;
  const RecordBatch& batch = append.batch;
  const LogPosition position = state.get_position();
  const Epoch epoch = stream.writer->epoch;
  LOMOND_CHECK(epoch == state.fence_epoch, "stream {}: the writer's epoch={} differs from fence_epoch={}",
               stream.stored.log.name, epoch.number, state.fence_epoch.number);
  if (batch.records.empty() == (append.seal == kNoSeal))
    throw Error("an append has seal={} and {} bytes of records", append.seal, batch.records.size());
  stream.transfer_due_tick = tick_ + kTransferDelayTicks;
  if (LogPosition{epoch, batch.end_index + (batch.records.empty() ? 1 : 0)} <= position) return;
  if (LogPosition{epoch, batch.first_index} > position || storage_.is_backlog_full()) {
    return drop_append(stream, batch.first_index);
  }
  verify_batch(batch);
  // A peer may have supplied the start of the batch.
  Storage::write_batch(stream.stored, slice_batch(batch, position.length, batch.end_index));
  state.seal = append.seal;
  // A quorum of a rebuilt group may lack the writer's earlier commits, and let a successor replace them.
  if (stream.writer->rebuild_number >= get_rebuild_number() || is_bug_planted("accept_commits_from_before_rebuild"))
    state.commit_length = std::max(state.commit_length, std::min(append.commit_length, batch.end_index));
  save_stream(stream, true);
  if (append.needs_forwarding) forward_batch(stream, batch);
  if (state.is_bulk) return;
  std::vector<FlushedLength>& lengths = std::get<FlushReply>(stream.writer->client->appended_lengths).lengths;
  if (lengths.empty()) appending_client_ids_.push_back(stream.writer->key.first);
  lengths.push_back({append.session_id, epoch.number, state.get_length()});
}

void Replica::drop_append(Stream& stream, std::uint64_t index) {
  stream.writer->first_dropped_index = std::min(index, stream.writer->first_dropped_index.value_or(index));
  if (!interrupted_streams_.insert(stream.stored.index).second) return;
  are_transfers_due_ = stream.needs_full_report = true;
  mark_changed(stream, true);
}

void Replica::request_resends() {
  if (storage_.is_backlog_full()) return;
  std::erase_if(interrupted_streams_, [this](std::size_t index) {
    std::optional<WriterSession>& writer = streams_[index].writer;
    if (!writer || !writer->first_dropped_index) return true;
    const LogPosition position = streams_[index].state.get_position();
    if (position < LogPosition{writer->epoch, *writer->first_dropped_index}) return false;
    ++get_counter("journal_resend_requests");
    network_.send_reply(writer->key.first, ResendReply{writer->key.second, position.length});
    writer->first_dropped_index.reset();
    return true;
  });
}

void Replica::handle_message(ConnectionId connection_id, const QueryRequest& request) {
  Stream& stream = get_stream(request.stream);
  send_state(stream, {connection_id, request.session_id}, {});
  if (stream.state.commit_length < stream.state.get_length()) mark_changed(stream, true);
}

void Replica::handle_message(ConnectionId connection_id, const ReadRequest& request) {
  const WaitingRead read{{connection_id, request.session_id},
                         request.first_index,
                         request.max_size,
                         request.is_batched,
                         request.end_index.value_or(UINT64_MAX)};
  Stream& stream = get_stream(request.stream);
  clients_[connection_id].sessions[request.session_id] = &stream;
  close_session(stream, read.key);
  const bool is_deferred = request.is_batched && stream.is_changed && !stream.state.is_sealed();
  if (!is_deferred && answer_read(stream, read)) return;
  stream.waiting_reads.push_back(read);
  if (!stream.state.is_bulk && stream.state.commit_length < stream.state.get_length()) mark_changed(stream, false);
}

// Returns false if the read has to wait.
bool Replica::answer_read(const Stream& stream, const WaitingRead& read) {
  using enum RecordsReply::Successor;
  const StreamState& state = stream.state;
  const std::uint64_t end_index = state.get_committed_record_count();
  const auto successor = state.is_seal_committed() ? kSeal : is_lost(stream) ? kLost : kUncommitted;
  if (read.first_index >= end_index && successor == kUncommitted) return false;
  const auto send_records = [this, key = read.key, end_index, successor, seal = state.seal](const RecordBatch& batch) {
    network_.send_reply(key.first,
                        RecordsReply{key.second, batch, batch.end_index < end_index ? kCommitted : successor, seal});
  };
  if (read.max_size == 0) {
    network_.send_reply(read.key.first, AvailabilityReply{read.key.second, read.first_index});
  } else if (read.first_index >= end_index) {
    send_records({end_index, end_index});
  } else {
    storage_.read_records(stream.stored, read.first_index, std::clamp(read.end_index, read.first_index + 1, end_index),
                          read.max_size, send_records);
  }
  return true;
}

void Replica::handle_message(ConnectionId connection_id, const CloseRequest& request) {
  auto& sessions = clients_[connection_id].sessions;
  const auto position = sessions.find(request.session_id);
  if (position == sessions.end()) return;
  close_session(*position->second, {connection_id, request.session_id});
  sessions.erase(position);
}

void Replica::close_session(Stream& stream, SessionKey key) {
  if (stream.writer && stream.writer->key == key) stream.writer.reset();
  std::erase_if(stream.waiting_reads, [&](const WaitingRead& read) { return read.key == key; });
}

void Replica::send_state(const Stream& stream, SessionKey key, Epoch requested_epoch, bool is_preempted) {
  network_.send_reply(key.first, StateReply{key.second, requested_epoch, stream.state, is_lost(stream), is_preempted,
                                            get_rebuild_numbers(stream)});
}

// Recovery has copied everything that the peers had, so what is still missing has no copy.
bool Replica::is_lost(const Stream& stream) { return stream.state.expected_length > stream.state.get_length(); }

void Replica::raise_fence(Stream& stream, Epoch epoch, bool is_bulk) {
  if (epoch <= stream.state.fence_epoch) return;
  if (!stream.state.is_created()) stream.state.is_bulk = is_bulk;
  stream.state.fence_epoch = epoch;
  stream.needs_full_report = true;
  if (const auto writer = std::exchange(stream.writer, {})) send_state(stream, writer->key, writer->epoch, true);
  save_stream(stream);
}

// Makes the log the prefix of `source` that ends with `batch`. The two logs are equal below batch.first_index.
void Replica::copy_log(Stream& stream, const StreamState& source, const RecordBatch& batch) {
  StreamState& state = stream.state;
  const std::uint64_t common_length = get_common_length(state, source);
  LOMOND_CHECK(common_length >= state.commit_length, "stream {}: truncation to length={} is below commit_length={}",
               stream.stored.log.name, common_length, state.commit_length);
  if (common_length < state.get_length()) ++get_counter("journal_tail_truncations");
  Storage::write_batch(stream.stored, batch);
  state.seal = batch.end_index == source.record_count ? source.seal : kNoSeal;
  state.history = source.history;
  while (!state.history.empty() && state.history.back().length > state.get_length()) state.history.pop_back();
  merge_commit_length(state, source);
  stream.needs_full_report = true;
  save_stream(stream);
}

void Replica::save_stream(Stream& stream, bool is_append) {
  has_only_appends_ &= is_append || stream.state.is_bulk;
  storage_.save_stream(stream.stored);
  if (is_bug_planted("acknowledge_before_flush")) {
    stream.stored.flushed_fence = stream.state.fence_epoch;
    stream.stored.flushed_position = stream.state.get_position();
    changed_streams_.push_back(stream.stored.index);
    acknowledge_flush(stream);
  }
}

void Replica::acknowledge_flush(Stream& stream) {
  const StoredStream& stored = stream.stored;
  // Records that were copied after a higher fence get no vote: the new writer may have chosen a log without them.
  if (is_serving_ && stored.flushed_position.epoch == stored.flushed_fence) {
    // The planted bug acknowledges ahead of the flushes, and must reach the tests' checkers.
    const bool is_early = is_bug_planted("acknowledge_before_flush");
    LOMOND_CHECK(stored.flushed_position >= stream.vote || is_early,
                 "stream {}: the vote (epoch={}, length={}) would decrease to (epoch={}, length={})", stored.log.name,
                 stream.vote.epoch.number, stream.vote.length, stored.flushed_position.epoch.number,
                 stored.flushed_position.length);
    stream.vote = stored.flushed_position;
  }
  if (auto& writer = stream.writer; writer && writer->epoch == stored.flushed_fence) {
    if (!std::exchange(writer->is_fence_sent, true)) send_state(stream, writer->key, writer->epoch);
    if (stream.vote.epoch == writer->epoch && !are_lengths_sent_) {
      std::vector<FlushedLength>& lengths = std::get<FlushReply>(writer->client->flushes).lengths;
      if (lengths.empty()) flushed_client_ids_.push_back(writer->key.first);
      lengths.push_back({writer->key.second, writer->epoch.number, stream.vote.length});
    }
  }
  if (stream.max_peer_length > stream.state.commit_length) update_commit_length(stream);
  mark_changed(stream, false);
}

}  // namespace lomond::journal
