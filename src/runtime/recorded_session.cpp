#include "runtime/recorded_session.h"

namespace lomond {
namespace {

// Version 1 of the digest rules differs only for feed events.
std::uint64_t extend_digest_v1(std::uint64_t digest, const Input& input) {
  if (input.source != InputSource::kFeed) return extend_digest(digest, input);
  const auto words = std::bit_cast<std::array<std::uint64_t, 8>>(*input.event);
  std::uint64_t hash = fold_words(0, 0, input.delivery_time);
  hash = fold_words(fold_words(hash, words[0], words[1]), words[2], words[3]);
  hash += fold_words(fold_words(1, words[4], words[5]), words[6], words[7]);
  return mix_bits(digest ^ hash);
}

}  // namespace

RecordedSession::RecordedSession(const SessionHeader& header, RecordSource& source, SliceSource& slices,
                                 const Mark& start)
    : reader_(source),
      queue_(header, slices, start.position),
      start_(start.position),
      has_digest_v1_(header.rules.digest == 1),
      input_digest_(start.input_digest),
      verified_count_(start.position.input_count) {}

RecordedSession::Event RecordedSession::read_event() {
  for (;;) {
    if (!outputs_.empty() && outputs_.front().input_count <= get_input_count()) {
      current_output_ = std::move(outputs_.front());
      outputs_.pop_front();
      return &current_output_;
    }
    check_digests();
    if (get_input_count() < frontier_) {
      const Input* input = queue_.take_input(kNever);
      if (input == nullptr) throw DigestMismatchError(verified_count_, frontier_);
      input_digest_ = has_digest_v1_ ? extend_digest_v1(input_digest_, *input) : extend_digest(input_digest_, *input);
      return input;
    }
    if (!read_to_frontier()) return {};
  }
}

FeedRun RecordedSession::peek_feed_run(std::uint64_t max_count) {
  const std::uint64_t end_count = std::min({frontier_, outputs_.empty() ? frontier_ : outputs_.front().input_count,
                                            marks_.empty() ? frontier_ : marks_.front().position.input_count});
  if (get_input_count() >= end_count || has_digest_v1_) return {};
  return queue_.peek_feed_run(kNever, std::min(max_count, end_count - get_input_count()), input_digest_);
}

void RecordedSession::take_feed_run(const FeedRun& run) {
  if (run.count > 0) input_digest_ = run.digest;
  queue_.take_feed_run(run);
}

bool RecordedSession::read_to_frontier() {
  frontier_digest_.reset();
  while (const SessionEntry* entry = reader_.read_entry()) {
    if (is_before_start(*entry)) continue;
    queue_.add_entry(*entry);
    if (const auto* output = std::get_if<Output>(entry)) {
      outputs_.push_back(*output);
    } else if (const auto* mark = std::get_if<Mark>(entry)) {
      marks_.push_back(*mark);
    } else if (const auto* digest = std::get_if<FrontierDigest>(entry)) {
      frontier_digest_ = *digest;
    } else if (const auto* frontier = std::get_if<Frontier>(entry)) {
      frontier_ = frontier->input_count;
      return true;
    } else if (const auto* end = std::get_if<SessionEnd>(entry)) {
      marks_.push_back(end->mark);
      is_finished_ = !end->halt;
      return true;
    }
  }
  return false;
}

bool RecordedSession::is_before_start(const SessionEntry& entry) {
  const auto is_covered = [&](std::uint64_t count) { return start_.input_count > 0 && count <= start_.input_count; };
  return std::visit(Overloaded{[&](const ReportInput&) { return read_report_count_++ < start_.report_count; },
                               [&](const Output& output) { return is_covered(output.input_count); },
                               [&](const InheritedTimer& timer) { return is_covered(timer.output.input_count); },
                               [&](const Mark& mark) { return is_covered(mark.position.input_count); },
                               [&](const DeliveryStamp& stamp) { return stamp.time < start_.time; },
                               [](const auto&) { return false; }},
                    entry);
}

void RecordedSession::check_digests() {
  const auto verify_inputs = [&](bool is_match) {
    if (!is_match) throw DigestMismatchError(verified_count_, get_input_count());
    verified_count_ = get_input_count();
  };
  for (; !marks_.empty() && marks_.front().position.input_count == get_input_count(); marks_.pop_front()) {
    verify_inputs(marks_.front().input_digest == input_digest_);
  }
  if (frontier_digest_ && frontier_ == get_input_count())
    verify_inputs(frontier_digest_->matches_digest(input_digest_));
}

}  // namespace lomond
