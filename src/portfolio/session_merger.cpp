#include "portfolio/session_merger.h"

#include "base/parallel.h"

namespace lomond {
namespace {

// Of all sessions, and of each one.
constexpr std::size_t kMaxBufferedEventCount = 1 << 20;
constexpr std::size_t kMaxSessionBufferSize = 1 << 13;
constexpr std::size_t kMinSessionBufferSize = 1 << 6;
// A reader of a remote journal mostly waits for round trips.
constexpr std::size_t kMinRemoteLaneCount = 16;

}  // namespace

SessionMerger::SessionMerger(const RunReader& run, const std::string& path, std::size_t thread_count,
                             JournalFollower* follower)
    : follower_(follower) {
  for (const std::string& name : run.get_contents().strategy_names)
    sessions_.push_back({get_session_stream(path, name)});
  buffer_size_ = std::clamp(kMaxBufferedEventCount / std::max<std::size_t>(sessions_.size(), 1), kMinSessionBufferSize,
                            kMaxSessionBufferSize);
  const std::size_t lane_count =
      std::max(thread_count, run.get_location().is_journal_remote && follower == nullptr ? kMinRemoteLaneCount : 1);
  stores_.resize(std::min(lane_count, sessions_.size()));
  for (std::shared_ptr<JournalStore>& store : stores_) store = run.lease_store();
  visit_sessions([this](std::size_t index) {
    open_reader(index);
    sessions_[index].strategy = sessions_[index].reader->get_config().strategy;
  });
}

std::vector<const StrategyConfig*> SessionMerger::list_strategies() const {
  std::vector<const StrategyConfig*> strategies;
  for (const Session& session : sessions_) strategies.push_back(&session.strategy);
  return strategies;
}

Timestamp SessionMerger::fill_buffers(const SharedSymbols& symbols, Timestamp end_time) {
  const auto needs_read = [&](const Session& session) {
    return session.reader->needs_events(buffer_size_ / 4, end_time) || is_rebuilt(session);
  };
  if (std::ranges::any_of(sessions_, needs_read))
    visit_sessions([&](std::size_t index) { fill_buffer(index, symbols, follower_ != nullptr ? end_time : kNever); });
  for (const Session& session : sessions_) end_time = std::min(end_time, session.reader->get_horizon());
  return end_time;
}

std::vector<std::optional<Money>> SessionMerger::read_profits(const SharedSymbols& symbols) {
  for (std::size_t rebuild_count = 0; follower_ != nullptr && follower_->wait_for_rebuild(rebuild_count);) {
    rebuild_count = follower_->get_rebuild_count();
    fill_buffers(symbols, kNever);
  }
  std::vector<std::optional<Money>> profits;
  for (const Session& session : sessions_) profits.push_back(session.reader->get_profit());
  return profits;
}

void SessionMerger::visit_sessions(const std::function<void(std::size_t)>& visit_session) {
  run_in_parallel(stores_.size(), stores_.size(), [&](std::size_t lane) {
    for (std::size_t index = lane; index < sessions_.size(); index += stores_.size()) visit_session(index);
  });
}

void SessionMerger::open_reader(std::size_t index) {
  Session& session = sessions_[index];
  if (follower_ != nullptr) session.rebuild_version = follower_->get_rebuild_version(session.stream);
  session.reader =
      std::make_unique<FirmEventReader>(*stores_[index % stores_.size()], session.stream, index, follower_ != nullptr);
}

bool SessionMerger::is_rebuilt(const Session& session) const {
  return follower_ != nullptr && follower_->get_rebuild_version(session.stream) != session.rebuild_version;
}

void SessionMerger::fill_buffer(std::size_t index, const SharedSymbols& symbols, Timestamp end_time) {
  for (;;) {
    try {
      if (is_rebuilt(sessions_[index])) reread_taken_events(index, symbols);
      return sessions_[index].reader->fill_buffer(symbols, buffer_size_, end_time);
    } catch (const RebuiltStreamError&) {
      continue;
    }
  }
}

// A recomputed stream divides its entries into other records, so only the events can be compared.
void SessionMerger::reread_taken_events(std::size_t index, const SharedSymbols& symbols) {
  open_reader(index);
  const Session& session = sessions_[index];
  std::uint64_t digest = 0;
  for (Timestamp time = 0; time < taken_end_time_;) {
    session.reader->fill_buffer(symbols, buffer_size_, taken_end_time_);
    time = std::min(taken_end_time_, session.reader->get_horizon());
    session.reader->take_events(time, [&](const FirmEvent& event) { digest = event.compute_hash(digest); });
  }
  if (digest != session.event_digest)
    throw Error("session {} has other orders since its recomputation", session.stream);
}

}  // namespace lomond
