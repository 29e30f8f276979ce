#include "feed/distribution/manifest_cache.h"

#include "base/counters.h"
#include "feed/storage/journal_chunk_source.h"

namespace lomond {
namespace {

// Ten days of default slices.
constexpr std::size_t kMaxManifestsSize = 64 << 20;
constexpr std::size_t kMaxManifestsPerReply = 64;

}  // namespace

ManifestCache::ManifestCache(EventLoop& loop, ManifestCacheConfig config,
                             std::function<void(const SliceManifest&)> on_manifest,
                             std::function<void(RequesterId, const ManifestReply&)> send_reply)
    : loop_(loop),
      config_(std::move(config)),
      on_manifest_(std::move(on_manifest)),
      send_reply_(std::move(send_reply)),
      tick_timer_(loop, [this] { handle_tick(); }) {
  if (config_.resolve_parent) {
    parent_.emplace(loop, config_.resolve_parent, config_.parent_key,
                    [this](ByteSpan frame) { handle_parent_reply(decode_value<ManifestReply>(frame)); });
  }
  handle_tick();
}

void ManifestCache::handle_request(RequesterId requester_id, const ManifestRequest& request) {
  requests_[requester_id] = request;
  answer_requests(false);
}

void ManifestCache::handle_parent_reply(const ManifestReply& reply) {
  // The next tick repeats a request that has failed.
  if (reply.checksum != reply.compute_checksum() || (reply.records.empty() && !reply.is_pending)) return;
  last_reply_time_ = get_monotonic_time();
  if (!reply.records.empty()) last_records_time_ = last_reply_time_;
  for (SliceIndex index = requested_index_; const ByteSpan record : reply.records) add_record(index++, record);
  answer_requests(false);
  if (!is_complete_) parent_->send_request(ManifestRequest{requested_index_ = get_end_index(), true});
  update_journal_start();
}

void ManifestCache::add_record(SliceIndex index, ByteSpan record) {
  if (index < get_end_index()) return;
  const SliceManifest manifest = decode_manifest(record);
  LOMOND_CHECK(manifest.info.index == get_end_index(), "received manifest {}; expected {}", manifest.info.index,
               get_end_index());
  size_ += records_.emplace_back(record.begin(), record.end()).size();
  for (; size_ > kMaxManifestsSize && records_.size() > kMaxManifestsPerReply; records_.pop_front()) {
    size_ -= records_.front().size();
    ++first_index_;
  }
  on_manifest_(manifest);
  const std::scoped_lock lock(mutex_);
  is_complete_ = manifest.info.is_last;
  if (is_complete_) journal_needed_.notify_one();
}

void ManifestCache::answer_requests(bool sends_notices) {
  std::erase_if(requests_, [&](const auto& entry) {
    const auto& [requester_id, request] = entry;
    const SliceIndex end_index = std::min(get_end_index(), request.first_slice + kMaxManifestsPerReply);
    ManifestReply reply{.is_pending = request.first_slice >= end_index};
    if (reply.is_pending && !(sends_notices && request.is_forwarding)) return false;
    for (SliceIndex index = request.first_slice; index < end_index && index >= first_index_; ++index)
      reply.records.emplace_back(records_[index - first_index_]);
    if (request.is_forwarding) reply.checksum = reply.compute_checksum();
    send_reply_(requester_id, reply);
    return true;
  });
}

void ManifestCache::handle_tick() {
  update_journal_start();
  if (is_complete_) return parent_.reset();
  answer_requests(true);
  if (parent_ && !parent_->has_request())
    parent_->send_request(ManifestRequest{requested_index_ = get_end_index(), true});
  tick_timer_.schedule_once(kParentNoticePeriod);
}

void ManifestCache::update_journal_start() {
  const Timestamp now = get_monotonic_time();
  const bool is_needed = !parent_ || now - last_reply_time_ > config_.silence_timeout ||
                         now - last_records_time_ > config_.progress_timeout;
  const std::scoped_lock lock(mutex_);
  if (is_needed && parent_ && !journal_start_ && !is_complete_) ++get_counter("manifest_parent_failures");
  journal_start_ = is_needed ? std::optional(get_end_index()) : std::nullopt;
  if (is_needed) journal_needed_.notify_one();
}

void ManifestCache::serve_journal_reads(const std::function<std::unique_ptr<JournalStore>()>& open_store) {
  for (;;) {
    std::unique_lock lock(mutex_);
    journal_needed_.wait(lock, [this] { return journal_start_ || is_complete_; });
    if (is_complete_) return;
    SliceIndex index = *journal_start_;
    lock.unlock();
    const std::unique_ptr<JournalStore> store = open_store();
    const auto source = store->open_source(kManifestStream, index, ReadMode::kFollow);
    for (bool is_needed = true; is_needed; ++index) {
      const std::optional<ByteSpan> record = source->read_record();
      if (!record) return;
      loop_.post_callback([this, index, copy = Bytes(record->begin(), record->end())] {
        add_record(index, copy);
        answer_requests(false);
      });
      lock.lock();
      is_needed = journal_start_.has_value();
      lock.unlock();
    }
  }
}

}  // namespace lomond
