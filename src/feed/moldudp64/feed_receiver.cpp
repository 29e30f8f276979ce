#include "feed/moldudp64/feed_receiver.h"

#include "base/error.h"
#include "base/planted_bug.h"
#include "feed/feed_intervals.h"
#include "feed/storage/chunk_tasks.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

Bytes::iterator find_second_message(Bytes& chunk) {
  return chunk.begin() + static_cast<std::ptrdiff_t>(wire::get_frame_size(chunk));
}

// The books stay consistent.
Bytes increase_added_shares(Bytes chunk) {
  constexpr std::size_t kSharesOffset = 20;
  for (const itch::MessageView message : itch::MessageRange(chunk)) {
    if (message.get_type() != itch::kAddOrder) continue;
    wire::store_fields(&chunk[message.get_bytes().data() - chunk.data() + kSharesOffset], message.get_shares() + 1);
  }
  return chunk;
}

}  // namespace

FeedReceiver::FeedReceiver(ReceiverConfig config, ReceiverOutput& output)
    : config_(std::move(config)), output_(output) {
  LOMOND_CHECK(config_.credit >= 4, "credit={}", config_.credit);
}

FeedReceiver::Session& FeedReceiver::get_session(PartitionId partition) {
  const auto position = sessions_.find(partition);
  if (position == sessions_.end()) throw Error("partition {} is not subscribed", partition);
  return position->second;
}

void FeedReceiver::handle_connect() {
  is_connected_ = true;
  is_slice_request_due_ = slice_request_.has_value();
  is_subscription_due_ = true;
  packet_count_ = 0;
  for (Gap& gap : gaps_) gap.requested_sequence = 0;
}

void FeedReceiver::handle_packet(ByteSpan datagram) {
  const std::optional<moldudp64::Header> header = moldudp64::parse_header(datagram);
  const auto partition = header ? parse_session_field(config_.run_tag, header->session) : std::nullopt;
  const auto position = partition ? sessions_.find(*partition) : sessions_.end();
  if (position == sessions_.end() || header->sequence < position->second.replay_end) return;
  const ByteSpan payload = datagram.subspan(moldudp64::kHeaderSize);
  const auto [blocks, count] = moldudp64::find_block_prefix(payload, payload.size(), header->get_message_count());
  const ByteSpan padding = payload.subspan(blocks.size());
  if (count != header->get_message_count() || std::ranges::count(padding, 0) != std::ssize(padding)) return;
  store_messages(position->second, header->sequence, count, blocks);
}

// Expected messages are exempt from the buffer limit, because only taking them frees the buffer.
bool FeedReceiver::can_store(const Session& session, FeedSequence sequence) const {
  return sequence < session.expected_end || buffer_size_ < config_.max_buffer_size;
}

void FeedReceiver::store_messages(Session& session, FeedSequence first_sequence, std::uint16_t message_count,
                                  ByteSpan blocks) {
  if (first_sequence >= session.failed_sequence || !can_store(session, first_sequence)) return;
  buffer_size_ -= session.messages.get_byte_count();
  session.messages.add_messages(first_sequence, message_count, blocks);
  buffer_size_ += session.messages.get_byte_count();
}

void FeedReceiver::handle_message(const FeedEngineMessage& message, Timestamp now) {
  if (const auto* progress = std::get_if<FeedProgress>(&message)) {
    handle_progress(*progress, now);
  } else {
    handle_replay(std::get<FeedReplayReply>(message));
  }
}

void FeedReceiver::handle_progress(const FeedProgress& progress, Timestamp now) {
  packet_count_ = progress.packet_count;
  if (packet_count_ >= acknowledged_count_ + config_.credit / 4) is_subscription_due_ = true;
  for (const auto& [partition, next_sequence] : progress.positions) {
    Session& session = get_session(partition);
    while (const auto missing = session.messages.find_missing({session.sent_end, next_sequence})) {
      add_gap(partition, *missing, now);
      session.sent_end = missing->end;
    }
    session.sent_end = std::max(session.sent_end, next_sequence);
  }
}

void FeedReceiver::add_gap(PartitionId partition, SequenceRange range, Timestamp now) {
  const auto latest = std::ranges::find(gaps_.rbegin(), gaps_.rend(), partition, &Gap::partition);
  if (latest != gaps_.rend() && latest->range.end == range.first) {
    latest->range.end = range.end;
  } else {
    gaps_.push_back({partition, range, now});
  }
}

void FeedReceiver::handle_replay(const FeedReplayReply& reply) {
  Session& session = get_session(reply.partition);
  store_messages(session, reply.first_sequence, reply.message_count, reply.blocks);
  for (Gap& gap : gaps_) {
    if (gap.partition != reply.partition || gap.requested_sequence != reply.first_sequence) continue;
    gap.retry_time = gap.request_time + kReplayRetryDelay;
    // A late packet may have filled the gap, which let the engine release it.
    const auto missing = session.messages.find_missing(gap.range);
    if (reply.is_refused && missing && missing->first == reply.first_sequence) {
      fail_session(gap.partition, *missing, "the engine no longer holds them");
    }
  }
}

void FeedReceiver::fail_session(PartitionId partition, SequenceRange range, std::string_view reason) {
  Session& session = get_session(partition);
  if (range.first >= session.failed_sequence) return;
  session.failed_sequence = range.first;
  session.failure_message = fmt::format("cannot recover messages {} to {} of feed session {}: {}", range.first,
                                        range.end - 1, get_session_name(config_.run_tag, partition), reason);
}

Timestamp FeedReceiver::send_requests(Timestamp now) {
  if (!is_connected_) return kNever;
  if (std::exchange(is_slice_request_due_, false)) output_.send_message(slice_request_.value());
  if (std::exchange(is_subscription_due_, false)) send_subscription();
  has_unrequested_gaps_ = false;
  Timestamp deadline = kNever;
  std::size_t outstanding_count = 0;
  for (auto gap = gaps_.begin(); gap != gaps_.end() && outstanding_count < kMaxOutstandingRequests;) {
    Session& session = get_session(gap->partition);
    const std::optional<SequenceRange> missing = session.messages.find_missing(gap->range);
    if (!missing) {
      session.recovered_gaps.push_back({.partition = gap->partition,
                                        .first_sequence = gap->range.first,
                                        .message_count = gap->range.end - gap->range.first,
                                        .recovery_latency = now - gap->detection_time});
    }
    if (!missing || missing->first >= session.failed_sequence) {
      gap = gaps_.erase(gap);
      continue;
    }
    if (can_store(session, missing->first)) {
      if (missing->first != gap->requested_sequence || now >= gap->retry_time) request_range(*gap, *missing, now);
      deadline = std::min(deadline, gap->retry_time);
      ++outstanding_count;
    } else {
      has_unrequested_gaps_ = true;
    }
    ++gap;
  }
  return deadline;
}

void FeedReceiver::send_subscription() {
  acknowledged_count_ = packet_count_;
  FeedSubscription subscription{config_.endpoint, config_.credit, acknowledged_count_};
  for (auto& [partition, session] : sessions_) {
    // Multicast can be ahead of the reports to a host that is catching up.
    session.sent_end = std::max(session.sent_end, session.messages.get_contiguous_end());
    subscription.positions.push_back({partition, session.sent_end});
  }
  output_.send_message(std::move(subscription));
}

void FeedReceiver::request_range(Gap& gap, SequenceRange missing, Timestamp now) {
  Session& session = get_session(gap.partition);
  const auto count =
      static_cast<std::uint16_t>(std::min<std::uint64_t>(missing.end - missing.first, moldudp64::kMaxMessageCount));
  if (is_bug_planted("skip_gap")) return store_messages(session, missing.first, count, {});

  if (std::exchange(gap.requested_sequence, missing.first) != missing.first) gap.attempt_count = 0;
  gap.request_time = now;
  ++gap_requests_;
  if (gap.attempt_count < kMaxRerequestAttempts && count <= kMaxRerequestedMessages &&
      missing.first >= session.replay_end) {
    gap.retry_time = now + (config_.rerequest_timeout << gap.attempt_count++);
    output_.send_rerequest({make_session_field(config_.run_tag, gap.partition), missing.first, count});
  } else {
    gap.retry_time = kNever;
    ++tcp_replays_;
    output_.send_message(FeedReplayRequest{gap.partition, missing.first, count});
  }
}

void FeedReceiver::request_slice(const SliceManifest& manifest, const ChunkSelection& selection,
                                 std::vector<SelectedChunkInfo>& infos) {
  std::erase_if(infos, [](const ChunkInfo& info) { return info.message_count == 0; });
  for (ChunkInfo& info : infos) {
    if (sessions_.contains(info.partition)) info.first_sequence = get_session(info.partition).expected_end;
  }
  slice_request_ = {manifest.info, get_partitions(manifest.chunks), selection, {infos.begin(), infos.end()}};
  is_slice_request_due_ = true;
}

void FeedReceiver::expect_chunk(const ChunkInfo& info) {
  if (!sessions_.contains(info.partition)) {
    sessions_.emplace(info.partition, Session{Reassembler(info.first_sequence), info.first_sequence});
    is_subscription_due_ = true;
  }
  get_session(info.partition).expected_end = info.get_end_sequence();
}

bool FeedReceiver::is_chunk_ready(const ChunkInfo& info) const {
  const Session& session = sessions_.at(info.partition);
  const FeedSequence end_sequence = info.get_end_sequence();
  return session.failed_sequence < end_sequence || session.messages.get_contiguous_end() >= end_sequence;
}

FeedReceiver::ChunkResult FeedReceiver::take_chunk(const SelectedChunkInfo& info, Timestamp now) {
  if (!is_chunk_ready(info)) return {};
  Session& session = get_session(info.partition);
  const SequenceRange range{info.first_sequence, info.get_end_sequence()};
  if (session.failed_sequence >= range.end) {
    Bytes chunk;
    chunk.reserve(info.byte_count);
    session.messages.take_messages(range.end, chunk);
    buffer_size_ -= chunk.size();
    if (is_bug_planted("duplicate_feed_message")) append_bytes(chunk, Bytes(chunk.begin(), find_second_message(chunk)));
    if (is_bug_planted("reorder_feed_messages")) std::ranges::rotate(chunk, find_second_message(chunk));
    if (is_bug_planted("alter_unchecked_chunk")) return increase_added_shares(chunk);
    if (info.matches_selected_bytes(chunk)) return chunk;
    if (std::exchange(session.replay_end, range.end) != range.end) {
      session.messages.rewind_to(range.first);
      gaps_.push_front({info.partition, range, now});
      has_unrequested_gaps_ = true;
      return {};
    }
    fail_session(info.partition, range, "they do not match their committed hash after TCP replay");
  }
  buffer_size_ -= std::exchange(session.messages, Reassembler(session.failed_sequence)).get_byte_count();
  return PartitionFailure{info.partition, session.failure_message};
}

std::vector<RecoveredGap> FeedReceiver::take_recovered_gaps(const ChunkInfo& info) {
  std::vector<RecoveredGap>& gaps = get_session(info.partition).recovered_gaps;
  const auto is_reached = [&](const RecoveredGap& gap) { return gap.first_sequence < info.get_end_sequence(); };
  std::vector<RecoveredGap> reached_gaps;
  std::ranges::copy_if(gaps, std::back_inserter(reached_gaps), is_reached);
  std::erase_if(gaps, is_reached);
  return reached_gaps;
}

}  // namespace lomond
