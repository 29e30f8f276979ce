#include "venue/session_venue.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/codec.h"
#include "base/planted_bug.h"
#include "protocol/ouch.h"
#include "venue/request_dispatcher.h"
#include "venue/throttle.h"

namespace lomond {
namespace {

constexpr std::uint8_t kStateVersion = 4;
constexpr std::uint32_t kMaxPrice = 1'999'999'900;
constexpr Timestamp kScheduledOpenTime = 34'200 * kSecond;  // 09:30.
// In tape time. It bounds the reading ahead that one request can cause.
constexpr Duration kMaxForecastDuration = 60 * kSecond;
constexpr std::uint64_t kPlantedBugMatchNumber = 3;

enum class DayPhase : std::uint8_t { kNotStarted, kOpen, kEnded };

// Everything that a checkpoint holds besides the overlays.
struct SessionState {
  VenueLimits limits;
  Timestamp start_time = 0;
  SliceIndex slice_index = 0;
  Timestamp next_report_time = 0;
  Timestamp watermark = -kNever;
  DayPhase phase = DayPhase::kNotStarted;
  bool has_token = false;
  Token highest_token = 0;
  Throttle throttle;
  std::uint64_t last_order_reference = 0;
  std::uint64_t last_match_number = 0;
  Timestamp last_arrival_time = -kNever;
  std::uint32_t last_inbound_index = 0;
  SessionAccount account;  // Without the starting positions of listed symbols.
};

bool has_passed(TapeKey key, Timestamp time) { return key != kMaxTapeKey && get_key_time(key) <= time; }

// A tape whose only system event is the start of messages counts as open from the scheduled time on.
bool is_outside_system_hours(const SliceInfo& slice, Timestamp time) {
  if (has_passed(slice.system_close_key, time)) return true;
  return time < kScheduledOpenTime && has_passed(slice.start_of_messages_key, time) &&
         !has_passed(std::min(slice.system_open_key, slice.market_open_key), time);
}

// Regulation NMS rule 612 allows fractions of a cent only below $1, and half cents in some instruments, which
// the matcher checks.
bool is_valid_price(std::uint32_t price) {
  return price != 0 && price <= kMaxPrice && (price < kDollar || price % (kCent / 2) == 0);
}

}  // namespace

// An exchange takes at least one round of requests per slice that it touches.
class SessionVenue::Implementation {
 public:
  explicit Implementation(const SessionState& state) : state_(state) {}

  void begin_exchange(std::span<const TimedOrder> orders, Timestamp watermark) {
    Timestamp min_time = state_.watermark;
    for (const TimedOrder& order : orders) {
      if (order.arrival_time < std::max(min_time, state_.start_time)) {
        throw Error("token {} has arrival_time={}, but the session has reached time {}", order.message.token,
                    order.arrival_time, std::max(min_time, state_.start_time));
      }
      min_time = order.arrival_time;
    }
    if (watermark < min_time)
      throw Error("watermark={} precedes an earlier watermark or arrival at {}", watermark, min_time);
    state_.watermark = watermark;
    orders_.assign(orders.begin(), orders.end());
    next_order_index_ = 0;
    reports_.clear();
    inbound_indices_.clear();
    preceding_report_counts_.clear();
  }

  Step advance_exchange() {
    if (state_.phase == DayPhase::kNotStarted) {
      if (state_.watermark < state_.start_time) return Step::kDone;
      reports_.push_back({.timestamp = state_.start_time, .code = system_event::kStartOfDay});
      state_.phase = DayPhase::kOpen;
    }
    while (state_.phase == DayPhase::kOpen) {
      if (!slice_) return Step::kNeedSlice;
      if (is_awaiting_results_) {
        dispatcher_.check_results();
      } else {
        begin_round();
      }
      is_awaiting_results_ = !dispatcher_.get_requests().empty();
      if (is_awaiting_results_) return Step::kNeedResults;
      for (const MergedReport& entry : dispatcher_.finish_round()) {
        record_preceding_orders(entry);
        publish_report(*entry.report, reports_, state_.last_match_number);
      }
      if (dispatcher_.is_round_full()) continue;
      if (state_.watermark < slice_->end_time) {
        state_.next_report_time = std::min(dispatcher_.find_next_due_time(), slice_->end_time);
        return Step::kDone;
      }
      leave_slice();
    }
    reject_remaining_orders();
    return Step::kDone;
  }

  void write_forecast(ReportForecast& forecast) {
    forecast.reports.clear();
    forecast.end_time = state_.next_report_time;
    if (state_.phase != DayPhase::kOpen || forecast.end_time > state_.watermark + forecast_limits_.duration) return;
    forecast.end_time = std::min(state_.watermark + forecast_limits_.duration + 1, slice_->end_time);
    std::uint64_t last_match_number = state_.last_match_number;
    for (const MergedReport& entry : dispatcher_.merge_forecasts(forecast.end_time)) {
      if (forecast.reports.size() >= forecast_limits_.report_count) {
        forecast.end_time = entry.timestamp;
        return;
      }
      publish_report(*entry.report, forecast.reports, last_match_number);
    }
  }

  void provide_slice(const SliceInfo& info, std::span<const Listing> listings) {
    LOMOND_CHECK(info.index == state_.slice_index && listings.size() >= listing_count_,
                 "got slice {} with {} listings; expected slice {} with at least {}", info.index, listings.size(),
                 state_.slice_index, listing_count_);
    slice_ = info;
    for (const Listing& listing : listings.subspan(listing_count_)) {
      listings_.try_emplace(listing.symbol.get_bits(), listing);
    }
    listing_count_ = listings.size();
    std::erase_if(state_.account.starting_positions, [this](const StartingPosition& position) {
      const auto listing = listings_.find(position.symbol.get_bits());
      if (listing != listings_.end()) dispatcher_.set_starting_position(listing->second.locate, position.quantity);
      return listing != listings_.end();
    });
  }

 private:
  friend class SessionVenue;

  void begin_round() {
    dispatcher_.begin_round(*slice_, state_.limits, state_.account.marks_short_sales);
    for (; next_order_index_ < orders_.size() && !dispatcher_.is_round_full(); ++next_order_index_) {
      const Timestamp time = orders_[next_order_index_].arrival_time;
      if (time >= slice_->end_time) break;
      state_.last_inbound_index = time == state_.last_arrival_time ? state_.last_inbound_index + 1 : 0;
      state_.last_arrival_time = time;
      inbound_indices_.push_back(state_.last_inbound_index);
      route_command(
          {.order = orders_[next_order_index_],
           .inbound_index = state_.last_inbound_index,
           .is_before_open = has_passed(slice_->system_open_key, time) && !has_passed(slice_->market_open_key, time)});
    }
    const Timestamp target_time =
        dispatcher_.is_round_full() ? state_.last_arrival_time : std::min(state_.watermark, slice_->end_time);
    dispatcher_.add_due_requests(target_time, forecast_limits_);
  }

  // Nothing here may depend on whether an order is still live: that is known only per round, so it varies with
  // batching.
  void route_command(MatchCommand command) {
    const OrderMessage& message = command.order.message;
    if (message.action == OrderAction::kModify) command.reject_reason = check_order(command.order);
    if (!message.has_new_token()) return dispatcher_.add_amendment(command);
    if (!consume_token(message.token)) return;
    command.reject_reason = check_order(command.order);
    if (message.action == OrderAction::kReplace) return dispatcher_.add_amendment(command);
    if (command.reject_reason != reject_reason::kNone) return dispatcher_.add_reject(command, command.reject_reason);
    const auto listing = listings_.find(message.symbol.get_bits());
    if (listing == listings_.end() || get_key_time(listing->second.key) > command.order.arrival_time) {
      return dispatcher_.add_reject(command, reject_reason::kUnknownSymbol);
    }
    dispatcher_.add_enter(command, listing->second.locate);
  }

  // Returns false for a duplicate.
  bool consume_token(Token token) {
    if (state_.has_token && token <= state_.highest_token) return false;
    state_.has_token = true;
    state_.highest_token = token;
    return true;
  }

  // Charges the throttle for an Enter, a Replace or a Modify, and returns its reject reason.
  char check_order(const TimedOrder& order) {
    const OrderMessage& message = order.message;
    const bool is_admitted = state_.throttle.admit_message(state_.limits, order.arrival_time);
    if (is_outside_system_hours(*slice_, order.arrival_time)) return reject_reason::kClosed;
    // The matcher decides on a Replace, which may change a held order.
    if (message.action == OrderAction::kEnter && message.time_in_force == kDay &&
        has_passed(slice_->market_close_key, order.arrival_time)) {
      return reject_reason::kClosed;
    }
    if (!is_admitted) return reject_reason::kThrottled;
    if (const std::optional<char> reason = ouch::get_unsupported_option_reason(message)) return *reason;
    if (message.shares == 0 || message.shares > state_.limits.max_order_quantity)
      return reject_reason::kInvalidQuantity;
    if (message.action == OrderAction::kModify) return reject_reason::kNone;
    // The matcher knows whether a Replace belongs to a cross.
    const bool may_be_for_cross = message.action == OrderAction::kReplace || is_cross_only(message.time_in_force);
    if (!is_valid_price(message.price) && !(message.price == kMarketPrice && may_be_for_cross))
      return reject_reason::kInvalidPrice;
    const bool is_side_valid = message.side == 'B' || message.side == 'S' || message.side == 'T' || message.side == 'E';
    return is_side_valid || message.action == OrderAction::kReplace ? reject_reason::kNone
                                                                    : reject_reason::kInvalidSide;
  }

  void record_preceding_orders(const MergedReport& entry) {
    for (std::size_t index = preceding_report_counts_.size(); index < inbound_indices_.size(); ++index) {
      if (entry.precedes_order(orders_[index].arrival_time, inbound_indices_[index])) return;
      preceding_report_counts_.push_back(reports_.size());
    }
  }

  void publish_report(const Report& unnumbered_report, std::vector<Report>& reports, std::uint64_t& last_match_number) {
    Report& report = reports.emplace_back(unnumbered_report);
    if (report.type == ReportType::kAccepted || report.type == ReportType::kReplaced) {
      report.reference = ++state_.last_order_reference;
    } else if (report.type == ReportType::kFilled) {
      report.reference = ++last_match_number;
      if (report.reference != kPlantedBugMatchNumber) return;
      if (is_bug_planted("wrong_fill_price")) report.price += kCent;
      if (is_bug_planted("fill_twice")) reports.push_back(report);
      if (is_bug_planted("missing_fill")) reports.pop_back();
    }
  }

  void leave_slice() {
    if (slice_->is_last) {
      reports_.push_back({.timestamp = std::max(slice_->end_time, state_.start_time), .code = system_event::kEndOfDay});
      state_.phase = DayPhase::kEnded;
      state_.next_report_time = kNever;
    } else {
      ++state_.slice_index;
      slice_.reset();
      dispatcher_.begin_slice();
    }
  }

  // After the end of the tape no order is live, so only an Enter has a reply.
  void reject_remaining_orders() {
    for (; next_order_index_ < orders_.size(); ++next_order_index_) {
      const OrderMessage& message = orders_[next_order_index_].message;
      if (!message.has_new_token() || !consume_token(message.token)) continue;
      if (message.action == OrderAction::kEnter) {
        reports_.push_back(create_reject(orders_[next_order_index_], reject_reason::kClosed));
      }
    }
  }

  SessionState state_;
  RequestDispatcher dispatcher_;
  std::optional<SliceInfo> slice_;
  boost::unordered_flat_map<std::uint64_t, Listing> listings_;  // The first of each symbol, by Symbol::get_bits().
  std::size_t listing_count_ = 0;
  ForecastLimits forecast_limits_;

  // Of the current exchange.
  std::vector<TimedOrder> orders_;
  std::uint32_t next_order_index_ = 0;
  bool is_awaiting_results_ = false;
  std::vector<Report> reports_;
  std::vector<std::uint32_t> inbound_indices_;        // Of the routed orders.
  std::vector<std::size_t> preceding_report_counts_;  // Of the orders that a report follows.
};

SessionVenue::SessionVenue(const VenueLimits& limits, Timestamp start_time, SliceIndex first_slice,
                           SessionAccount account)
    : implementation_(std::make_unique<Implementation>(SessionState{.limits = limits,
                                                                    .start_time = start_time,
                                                                    .slice_index = first_slice,
                                                                    .next_report_time = start_time,
                                                                    .account = std::move(account)})) {}

SessionVenue::SessionVenue(SessionVenue&&) noexcept = default;
SessionVenue& SessionVenue::operator=(SessionVenue&&) noexcept = default;
SessionVenue::~SessionVenue() = default;

void SessionVenue::begin_exchange(std::span<const TimedOrder> orders, Timestamp watermark) {
  implementation_->begin_exchange(orders, watermark);
}

void SessionVenue::set_forecast_limits(ForecastLimits limits) {
  limits.duration = std::clamp<Duration>(limits.duration, 0, kMaxForecastDuration);
  implementation_->forecast_limits_ = limits;
}

void SessionVenue::write_forecast(ReportForecast& forecast) { implementation_->write_forecast(forecast); }

SessionVenue::Step SessionVenue::advance_exchange() { return implementation_->advance_exchange(); }

void SessionVenue::complete_exchange(SliceSource& slices, const ListingSelector& select_listings) {
  for (Step step = advance_exchange(); step != Step::kDone; step = advance_exchange()) {
    const SliceView& slice = slices.get_indexed_slice(get_slice_index());
    if (step == Step::kNeedSlice) {
      provide_slice(slice.info, select_listings(slice.listings));
      continue;
    }
    for (const MatchRequest& request : get_requests().subspan(1)) {
      prefetch_request(slice.partitions[get_partition(request.locate)], request);
    }
    auto result = get_results().begin();
    for (MatchRequest& request : get_requests()) {
      match_orders(slice.partitions[get_partition(request.locate)], request, *result++);
    }
  }
}

void SessionVenue::provide_slice(const SliceInfo& info, std::span<const Listing> listings) {
  implementation_->provide_slice(info, listings);
}

SliceIndex SessionVenue::get_slice_index() const { return implementation_->state_.slice_index; }
std::span<MatchRequest> SessionVenue::get_requests() { return implementation_->dispatcher_.get_requests(); }
std::span<MatchResult> SessionVenue::get_results() { return implementation_->dispatcher_.get_results(); }
std::span<const Report> SessionVenue::get_reports() const { return implementation_->reports_; }
Timestamp SessionVenue::get_next_report_time() const { return implementation_->state_.next_report_time; }

std::size_t SessionVenue::count_reports_before(std::size_t order_index) const {
  const std::vector<std::size_t>& counts = implementation_->preceding_report_counts_;
  return order_index < counts.size() ? counts[order_index] : get_reports().size();
}

Bytes SessionVenue::save_state() const {
  LOMOND_CHECK(!implementation_->is_awaiting_results_, "an exchange is in progress in slice {}", get_slice_index());
  Bytes state = encode_value(kStateVersion, implementation_->state_);
  implementation_->dispatcher_.save_instruments(state);
  return state;
}

SessionVenue SessionVenue::restore_state(ByteSpan state) {
  Decoder decoder(state);
  if (const auto version = decoder.read<std::uint8_t>(); version != kStateVersion) {
    throw Error("venue checkpoint has format version {}; expected {}", version, kStateVersion);
  }
  SessionVenue venue({}, 0, 0);
  decoder.read_into(venue.implementation_->state_);
  venue.implementation_->dispatcher_ = RequestDispatcher(decoder.read<std::vector<SessionInstrument>>());
  return venue;
}

}  // namespace lomond
