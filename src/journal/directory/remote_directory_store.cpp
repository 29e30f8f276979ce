#include "journal/directory/remote_directory_store.h"

#include <bitset>

#include "io/network/server_key.h"
#include "journal/chain_source.h"
#include "journal/journal_intervals.h"

namespace lomond {
namespace {

using namespace journal;

// A connected server may have to read all its files for one reply, so it gets this many connection timeouts.
constexpr int kBusyServerTimeoutFactor = 60;
// The open sources of a store divide this among them.
constexpr std::size_t kTotalReadSize = 32 << 20;
constexpr std::size_t kMinReadSize = 32 << 10;
constexpr std::size_t kMaxReadSize = 1 << 20;
constexpr int kReadQuorumSize = 2;
// For the third replica, if the two others were shut down without the stream.
constexpr Duration kAbsentStreamTimeout = kSecond;

}  // namespace

class RemoteDirectoryStore::Source final : public ExtentSource {
 public:
  Source(RemoteDirectoryStore& store, const std::string& stream, std::uint64_t first_index)
      : store_(store), group_index_(store.groups_.find_group(stream)), request_{stream, {}, first_index} {
    query_copies();
    ++store_.source_count_;
  }
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  ~Source() override {
    --store_.source_count_;
    store_.prefetched_replies_.erase(prefetch_id_);
  }

  CommittedPrefix get_prefix() const override { return prefix_; }
  bool is_end_proven() const override { return is_end_proven_; }
  bool is_bulk() const { return request_.proven_state.is_bulk; }

  void verify_remaining_records() override {
    const auto failures =
        store_.query_group(group_index_, CopyVerificationRequest{request_.stream, request_.proven_state},
                           {replica_index_, kReadHedgingDelay}, [](int, const auto&) { return true; });
    if (!failures) request_.first_index = prefix_.record_count;
    // Copies that are each damaged can still have every record between them.
    RecordSource::verify_remaining_records();
  }

 private:
  void query_copies() {
    std::array<StreamState, kReplicaCount> stored_states;
    std::array<StreamState, kReplicaCount> states;  // With the commits that they prove together.
    int reply_count = 0;
    int shut_down_count = 0;
    std::vector<FinalCopy> final_copies;
    // One replica is enough for a sealed stream, which saves the connections to the others.
    int& preferred_index = store_.preferred_replica_indices_[group_index_];
    RequestSchedule schedule{preferred_index, kReadHedgingDelay};
    const auto add_state = [&](int replica_index, const DirectoryReply& reply) {
      const auto& copy = std::get<CopyStateReply>(reply);
      ++reply_count;
      shut_down_count += copy.is_shut_down;
      if (copy.is_final && store_.get_status_(group_index_ * kReplicaCount + replica_index).is_current)
        final_copies.push_back({copy.state, copy.shutdown_incarnations});
      stored_states[replica_index] = copy.state;
      states = stored_states;
      prefix_ = prove_commits(std::array{&states[0], &states[1], &states[2]});
      is_end_proven_ = journal::is_end_proven(prefix_, final_copies, kReplicaCount);
      // Readers of a finished run look for streams that it need not have, which must not cost a dead machine's timeout.
      if (shut_down_count >= kReadQuorumSize && std::ssize(final_copies) >= kReadQuorumSize &&
          std::ranges::none_of(states, &StreamState::is_created))
        schedule.max_last_reply_timeout = kAbsentStreamTimeout;
      // Otherwise the third replica counts too, because the two others may have been restored from a backup.
      return prefix_.is_sealed() && (copy.state.is_seal_committed() || reply_count >= kReadQuorumSize);
    };
    const auto failures = store_.query_group(group_index_, CopyStateRequest{request_.stream}, schedule, add_state);
    // A single replica that was not shut down may have failed long before the others.
    if (failures && !prefix_.is_sealed() && reply_count < kReadQuorumSize && shut_down_count == 0) {
      throw Error("stream {} has neither a sealed copy nor two readable replicas{}", request_.stream, *failures);
    }
    const auto longest = std::ranges::max_element(states, {}, &StreamState::commit_length);
    request_.proven_state = *longest;
    replica_index_ = static_cast<int>(longest - states.begin());
    if (prefix_.is_sealed()) preferred_index = replica_index_;
  }

  std::optional<RecordBuffer> read_batch() override {
    if (request_.first_index >= prefix_.record_count) return std::nullopt;
    std::optional<RecordBuffer> records = take_prefetched_records();
    if (!records) records = query_records();
    request_.first_index = records->get_batch().end_index;
    const bool is_sequential = std::exchange(digest_, records->get_batch().end_digest).has_value();
    // Many sources read only one record, so the size grows with the length of a sequential read.
    read_size_limit_ = std::min(2 * read_size_limit_, kMaxReadSize);
    if (is_sequential && request_.first_index < prefix_.record_count)
      prefetch_id_ = store_.start_prefetch(get_replica_number(), update_request());
    return records;
  }

  std::size_t get_replica_number() const { return group_index_ * kReplicaCount + replica_index_; }

  const CopyRecordsRequest& update_request() {
    request_.max_size = std::clamp(kTotalReadSize / store_.source_count_, kMinReadSize, read_size_limit_);
    return request_;
  }

  RecordBuffer check_records(int replica_index, const RecordBatch& batch) const {
    verify_batch(batch);
    if (batch.first_index != request_.first_index || digest_.value_or(batch.first_digest) != batch.first_digest)
      throw Error("copy {} breaks the hash chain", replica_index);
    return RecordBuffer(batch);
  }

  // After any failure, query_records asks all replicas and reports their reasons.
  std::optional<RecordBuffer> take_prefetched_records() try {
    if (prefetch_id_ == 0) return std::nullopt;
    const std::optional<Bytes> bytes = store_.finish_prefetch(get_replica_number(), std::exchange(prefetch_id_, 0));
    if (!bytes) return std::nullopt;
    const auto reply = Decoder(*bytes).read_last<DirectoryReply>();
    const auto* batch = std::get_if<RecordBatch>(&reply);
    return batch != nullptr ? std::optional(check_records(replica_index_, *batch)) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }

  RecordBuffer query_records() {
    RecordBuffer records;
    const auto accept_batch = [&](int replica_index, const DirectoryReply& reply) {
      records = check_records(replica_index, std::get<RecordBatch>(reply));
      replica_index_ = replica_index;
      return true;
    };
    if (const auto failures =
            store_.query_group(group_index_, update_request(), {replica_index_, kReadHedgingDelay}, accept_batch)) {
      throw Error("{}{}", make_lost_record_error(request_.stream, request_.first_index).what(), *failures);
    }
    return records;
  }

  RemoteDirectoryStore& store_;
  std::size_t group_index_;
  CopyRecordsRequest request_;
  CommittedPrefix prefix_;
  bool is_end_proven_ = false;
  int replica_index_ = 0;
  std::size_t read_size_limit_ = kMinReadSize;
  std::optional<std::uint64_t> digest_;
  std::uint64_t prefetch_id_ = 0;  // Of request_ at replica_index_, or 0.
};

RemoteDirectoryStore::RemoteDirectoryStore(StreamGroups groups, const SecretKey& key, StatusGetter get_status,
                                           DirectoryTimeouts timeouts)
    : groups_(std::move(groups)),
      key_(key),
      get_status_(std::move(get_status)),
      timeouts_(timeouts),
      links_(groups_.group_count * kReplicaCount),
      // The readers of a run spread over the replicas.
      preferred_replica_indices_(links_.size() / kReplicaCount, generate_key()[0] % kReplicaCount) {}

std::unique_ptr<RecordSource> RemoteDirectoryStore::open_source(const std::string& stream, std::uint64_t first_index,
                                                                ReadMode mode) {
  LOMOND_CHECK(mode == ReadMode::kCommitted, "stream={} was opened in mode={}", stream, static_cast<int>(mode));
  return open_chain(stream, first_index, std::bind_front(&RemoteDirectoryStore::open_extent, this));
}

std::unique_ptr<ExtentSource> RemoteDirectoryStore::open_extent(const std::string& extent, std::uint64_t first_index) {
  return std::make_unique<Source>(*this, extent, first_index);
}

std::unique_ptr<RecordSink> RemoteDirectoryStore::open_sink(const std::string& stream, StreamClass) {
  throw Error("cannot write stream {}: the journal is open for reading only", stream);
}

std::set<std::string> RemoteDirectoryStore::list_streams(const std::string& excluded_prefix) {
  std::set<std::string> names;
  for (std::size_t group_index = 0; group_index < groups_.group_count; ++group_index) {
    int reply_count = 0;
    const auto add_names = [&](int, const DirectoryReply& reply) {
      std::ranges::copy(std::get<StreamNamesReply>(reply).names, std::inserter(names, names.end()));
      ++reply_count;
      return false;
    };
    const auto failures = query_group(group_index, StreamNamesRequest{excluded_prefix}, {}, add_names);
    if (failures && reply_count == 0) throw Error("journal group {} has no readable replica{}", group_index, *failures);
  }
  std::erase_if(names, [](const std::string& name) { return find_linked_group(name).has_value(); });
  return names;
}

StreamClass RemoteDirectoryStore::get_stream_class(const std::string& stream) {
  return Source(*this, stream, 0).is_bulk() ? StreamClass::kBulk : StreamClass::kDependent;
}

DirectoryReply RemoteDirectoryStore::query_replica(std::size_t replica_number, const DirectoryRequest& request) {
  for (start_request();; loop_.run_once(kServerStatusPollPeriod)) {
    if (auto reply = poll_server(replica_number, request)) return std::move(*reply);
  }
}

void RemoteDirectoryStore::start_request() {
  loop_.run_once(0);  // A late reply ends its server's silence.
  ++request_id_;
  for (ServerLink& link : links_) link.reply.reset();
}

std::optional<std::string> RemoteDirectoryStore::query_group(std::size_t group_index, const DirectoryRequest& request,
                                                             const RequestSchedule& schedule,
                                                             const ReplyHandler& handle_reply) {
  start_request();
  const Timestamp start_time = get_monotonic_time();
  std::bitset<kReplicaCount> is_settled;  // In the order of the schedule.
  std::string failures;
  for (int reply_count = 0;;) {
    for (int rank = 0; rank < kReplicaCount; ++rank) {
      if (is_settled[rank]) continue;
      const bool is_due = get_monotonic_time() >= start_time + rank * schedule.interval;
      if (!is_due && static_cast<int>(is_settled.count()) < rank) break;
      const int replica_index = (schedule.first_replica_index + rank) % kReplicaCount;
      try {
        std::optional<Duration> last_reply_timeout;
        if (reply_count >= kReadQuorumSize)
          last_reply_timeout = std::min(timeouts_.last_reply, schedule.max_last_reply_timeout);
        const auto reply = poll_server(group_index * kReplicaCount + replica_index, request, last_reply_timeout);
        if (!reply) continue;
        if (handle_reply(replica_index, *reply)) return std::nullopt;
        ++reply_count;
      } catch (const Error& error) {
        failures += fmt::format("; {}", error.what());
      }
      is_settled.set(rank);
    }
    if (is_settled.all()) return failures;
    loop_.run_once(kServerStatusPollPeriod);
  }
}

std::optional<DirectoryReply> RemoteDirectoryStore::poll_server(std::size_t replica_number,
                                                                const DirectoryRequest& request,
                                                                std::optional<Duration> last_reply_timeout) {
  ServerLink& link = links_[replica_number];
  if (link.reply) {
    auto reply = Decoder(*link.reply).read_last<DirectoryReply>();
    if (const auto* failure = std::get_if<FailureReply>(&reply)) throw Error("{}", failure->reason);
    return reply;
  }
  const DirectoryServerStatus status = get_status_(replica_number);
  if (!status.failure.empty()) throw Error("{}", status.failure);
  if (status.endpoint) {
    if (!link.channel) connect_server(replica_number, *status.endpoint);
    if (link.sent_request_id != request_id_) link.channel->send_message(request_id_, request);
    link.sent_request_id = request_id_;
  }
  // Only the time that this store has waited counts, because it neither connects nor receives in between.
  const Timestamp now = get_monotonic_time();
  link.silence += std::min(now - std::exchange(link.poll_time, now), 2 * kServerStatusPollPeriod);
  const bool is_unreachable = status.endpoint && link.channel->get_channel() == nullptr;
  const Duration timeout =
      timeouts_.connection * (is_unreachable || link.is_reply_announced ? 1 : kBusyServerTimeoutFactor);
  if (link.silence < last_reply_timeout.value_or(timeout)) return std::nullopt;
  if (link.is_reply_announced) {
    throw Error("a reply that journal-{} sent {} ms ago has not arrived, so its link may drop large packets",
                replica_number, link.silence / kMillisecond);
  }
  throw Error("journal-{} has not answered for {} ms", replica_number, link.silence / kMillisecond);
}

std::uint64_t RemoteDirectoryStore::start_prefetch(std::size_t replica_number, const DirectoryRequest& request) {
  Channel* channel = links_[replica_number].channel->get_channel();
  if (channel == nullptr) return 0;
  prefetched_replies_[++prefetch_id_];
  channel->send_message(prefetch_id_, request);
  channel->flush_output();
  return prefetch_id_;
}

// The reply may be queued behind those of other sources.
std::optional<Bytes> RemoteDirectoryStore::finish_prefetch(std::size_t replica_number, std::uint64_t prefetch_id) {
  const Timestamp start_time = get_monotonic_time();
  while (!prefetched_replies_.at(prefetch_id) &&
         get_monotonic_time() < std::max(start_time, links_[replica_number].reply_time) + kReadHedgingDelay)
    loop_.run_once(kServerStatusPollPeriod);
  return std::move(prefetched_replies_.extract(prefetch_id).mapped());
}

void RemoteDirectoryStore::connect_server(std::size_t replica_number, Endpoint first_endpoint) {
  ServerLink& link = links_[replica_number];
  const auto resolve_endpoint = [this, replica_number, first_endpoint] {
    return get_status_(replica_number).endpoint.value_or(first_endpoint);
  };
  const auto store_reply = [this, &link](ByteSpan frame) {
    link.silence = 0;
    Decoder decoder(frame);
    const auto request_id = decoder.read<std::uint64_t>();
    link.is_reply_announced = request_id == kReplyAnnouncementId;
    link.reply_time = get_monotonic_time();
    const ByteSpan reply = decoder.get_remainder();
    if (request_id == request_id_) link.reply.emplace(reply.begin(), reply.end());
    if (const auto entry = prefetched_replies_.find(request_id); entry != prefetched_replies_.end())
      entry->second.emplace(reply.begin(), reply.end());
  };
  link.channel.emplace(
      loop_, resolve_endpoint, derive_server_key(key_, ServerKind::kReplicaFiles, replica_number),
      [&link] { link.sent_request_id = 0; }, store_reply);
}

}  // namespace lomond
