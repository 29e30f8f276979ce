// Uses only arithmetic and sqrt, which IEEE 754 defines exactly. pow, exp and log differ between C libraries.
#include "tape/generator/day_plan.h"

#include <cmath>
#include <numeric>

#include "base/error.h"
#include "base/hash.h"
#include "base/text/units.h"

namespace lomond::generator {
namespace {

constexpr std::uint64_t kMaxMessageCount = 10'000'000'000;
constexpr std::uint64_t kMaxLiveOrderCount = 100'000'000;
constexpr std::uint64_t kSegmentMessageCount = 16'384;
constexpr std::uint64_t kFullDayMessageCount = 800'000'000;
constexpr Duration kFullDayDuration = 23'400 * kSecond;
constexpr Timestamp kMarketOpenTime = 34'200 * kSecond;

// Market hours consist of kStepCount equal steps. Bursts and scripted events start at step boundaries.
constexpr int kStepCount = 200;
constexpr int kStepsPerBurst = 50;
constexpr int kLateListingStep = 60;
constexpr int kClosingImbalanceStep = 195;

// Shares of the day's messages, between those of Nasdaq on 2019-12-30 and 2025-12-08.
constexpr double kPreMarketPercent = 3.0;
constexpr double kAfterHoursPercent = 1.1;
constexpr double kBurstPercent = 0.26;
constexpr struct {
  int first_step;
  int end_step;
  double percent;
} kIntradayProfile[] = {{0, 15, 13.5},    {15, 46, 19.0},  {46, 77, 14.0},  {77, 108, 11.5}, {108, 138, 11.0},
                        {138, 169, 10.0}, {169, 185, 5.2}, {185, 195, 4.6}, {195, 200, 5.8}};

// A tape with too few instruments for `rank` omits the episode.
struct Episode {
  Rank rank = 0;
  int first_step = 0;
  int end_step = 0;
};
constexpr Episode kLeaderEpisodes[] = {{2, 70, 90}, {9, 130, 150}};
constexpr Episode kHaltEpisodes[] = {{6, 110, 114}, {19, 30, 36}, {99, 160, 170}};
constexpr std::size_t kCrossingOrderCount = 4;

using Script = std::vector<Instruction>;
using StepLeaders = std::array<std::optional<Leader>, kStepCount + 1>;

// A period with a constant mean rate, before it is given a message count and split into segments.
struct Period {
  Segment segment;
  double percent = 0;
  bool is_burst = false;
};

void check_options(const TapeOptions& options) {
  if (options.instrument_count == 0) throw InputError("the instrument count must be at least 1");
  const std::uint64_t min_message_count = 200 + 3 * std::uint64_t{options.instrument_count};
  if (options.message_count < min_message_count || options.message_count > kMaxMessageCount) {
    throw InputError("the message count must be from {} (200 + 3 x {} instruments) to {}, not {}", min_message_count,
                     options.instrument_count, kMaxMessageCount, options.message_count);
  }
  if (const auto duration = options.market_duration;
      duration && (*duration < kMillisecond || *duration > 36'000 * kSecond)) {
    throw InputError("the duration must be from 1ms to 36000s, not {}", format_duration(*duration));
  }
  if (const auto share = options.top_share; share && !(*share > 0 && *share <= 1)) {
    throw InputError("the top share must be above 0 and at most 1, not {}", *share);
  }
  if (options.news.size() > kStepCount) {
    throw InputError("a tape has at most {} news episodes, not {}", kStepCount, options.news.size());
  }
  const std::uint64_t max_live_order_count = std::min(options.message_count / 4, kMaxLiveOrderCount);
  if (options.live_order_count > max_live_order_count) {
    throw InputError("the live order count must be at most {} for {} messages, not {}", max_live_order_count,
                     options.message_count, *options.live_order_count);
  }
}

Duration get_market_duration(const TapeOptions& options) {
  const auto scaled_duration = static_cast<Duration>(kFullDayDuration / kFullDayMessageCount * options.message_count);
  return options.market_duration.value_or(std::clamp(scaled_duration, 10 * kSecond, kFullDayDuration));
}

Rank get_initial_listing_count(const TapeOptions& options) {
  return options.instrument_count - (options.instrument_count < 32 ? 0 : 1 + options.instrument_count / 1000);
}

Symbol get_symbol(std::size_t rank) { return Symbol(fmt::format("S{:04}", rank + 1)); }

// Returns each rank's share of the order flow. The curve fits the 12,102 symbols of 2025-12-08.
std::vector<double> compute_shares(const TapeOptions& options) {
  std::vector<double> shares;
  for (std::size_t rank = 0; rank < options.instrument_count; ++rank) {
    const double root = std::sqrt(static_cast<double>(rank + 2));
    const double tail = static_cast<double>(rank) / 3000;
    shares.push_back(1 / (root * std::sqrt(root) * (1 + tail * tail)));
  }
  const double other_weight = std::accumulate(shares.begin() + 1, shares.end(), 0.0);
  shares[0] = shares.size() == 1 ? 1 : options.top_share.value_or(shares[0] / (shares[0] + other_weight));
  for (double& share : std::span(shares).subspan(1)) share *= (1 - shares[0]) / other_weight;
  return shares;
}

std::vector<InstrumentPlan> plan_instruments(const TapeOptions& options, const std::vector<double>& shares,
                                             Random& random) {
  const auto live_order_count = static_cast<double>(options.live_order_count.value_or(options.message_count / 400));
  const double market_seconds = static_cast<double>(get_market_duration(options)) / kSecond;
  std::vector<InstrumentPlan> instruments;
  for (std::size_t rank = 0; rank < shares.size(); ++rank) {
    const double message_count = shares[rank] * static_cast<double>(options.message_count);
    // The lower bound keeps the books of a small tape deep enough to trade against.
    const double side_count = std::max(shares[rank] * live_order_count / 2, 5 + std::sqrt(message_count) / 4);
    // By Little's law, this count gives near orders a median lifetime of about 1 s.
    const double near_count = std::max(3.0, std::min(0.35 * message_count / market_seconds, 0.7 * side_count));
    instruments.push_back({get_symbol(rank), static_cast<itch::StockLocate>(rank + 1), random.draw_bits(), near_count,
                           side_count - near_count});
    // Locates in rank order would balance any modular partitioning unrealistically well.
    std::swap(instruments[rank].locate, instruments[random.draw_below(rank + 1)].locate);
  }
  return instruments;
}

// Returns the script of each step boundary from the open to the close.
std::vector<Script> build_market_scripts(const TapeOptions& options) {
  std::vector<Script> scripts(kStepCount + 1);
  const auto append_auction = [&](Script& script, char event_code, char cross_type, Rank listed_count) {
    script.push_back({0, Action::kSystemEvent, event_code});
    // On a small tape, an auction for every instrument would distort the message mix.
    for (Rank rank = 0; rank < listed_count && rank <= options.message_count / 8000; ++rank) {
      script.insert(script.end(), {{rank, Action::kCrossExecution}, {rank, Action::kCross, cross_type}});
    }
  };
  append_auction(scripts.front(), itch::kStartOfMarketHours, 'O', get_initial_listing_count(options));
  append_auction(scripts.back(), itch::kEndOfMarketHours, 'C', options.instrument_count);
  for (Rank rank = get_initial_listing_count(options); rank < options.instrument_count; ++rank) {
    Script& script = scripts[kLateListingStep];
    script.insert(
        script.end(),
        {{rank, Action::kListing}, {rank, Action::kTradingAction, itch::kTrading}, {rank, Action::kCross, 'H'}});
  }
  for (const auto& [rank, first_step, end_step] : kHaltEpisodes) {
    if (rank >= options.instrument_count) continue;
    Script& halt = scripts[first_step];
    halt.push_back({rank, Action::kTradingAction, itch::kHalted});
    halt.insert(halt.end(), kCrossingOrderCount, {rank, Action::kCrossingOrder});
    Script& reopening = scripts[end_step];
    reopening.push_back({rank, Action::kTradingAction, itch::kTrading});
    reopening.insert(reopening.end(), kCrossingOrderCount, {rank, Action::kCrossExecution});
    reopening.push_back({rank, Action::kCross, 'H'});
  }
  return scripts;
}

Leader convert_news(const TapeOptions& options, const NewsEpisode& episode) {
  if (!(episode.share > 0 && episode.share <= 1)) {
    throw InputError("a news share must be above 0 and at most 1, not {}", episode.share);
  }
  const Rank listed_count = get_initial_listing_count(options);
  for (Rank rank = 0; rank < listed_count; ++rank) {
    if (get_symbol(rank) == episode.symbol) return {rank, episode.share};
  }
  throw InputError("a news symbol must be one of S0001 to {}, which are listed at the open, not {}",
                   get_symbol(listed_count - 1).get_text(), episode.symbol.get_text());
}

StepLeaders plan_leaders(const TapeOptions& options, double top_share) {
  StepLeaders leaders;
  if (!options.news.empty()) {
    for (std::size_t step = 0; step < kStepCount; ++step) {
      leaders[step] = convert_news(options, options.news[step * options.news.size() / kStepCount]);
    }
  } else if (!options.top_share) {
    for (const auto& [rank, first_step, end_step] : kLeaderEpisodes) {
      if (rank >= options.instrument_count) continue;
      std::fill(leaders.begin() + first_step, leaders.begin() + end_step, Leader{rank, top_share});
    }
  }
  return leaders;
}

// Returns each rank's share of the order flow with the news, which sets the size of its book.
std::vector<double> add_news_shares(const TapeOptions& options, std::vector<double> shares) {
  const std::vector<double> quiet_shares = shares;
  for (const NewsEpisode& episode : options.news) {
    const Leader leader = convert_news(options, episode);
    const double day_share = leader.share / static_cast<double>(options.news.size());
    for (std::size_t rank = 0; rank < shares.size(); ++rank) shares[rank] -= day_share * quiet_shares[rank];
    shares[leader.rank] += day_share;
  }
  return shares;
}

std::vector<Period> plan_pre_market(const TapeOptions& options) {
  const Duration tenth = get_market_duration(options) / 130;
  Script listings{{0, Action::kSystemEvent, itch::kStartOfMessages}};
  for (Rank rank = 0; rank < get_initial_listing_count(options); ++rank) {
    listings.insert(listings.end(), {{rank, Action::kListing}, {rank, Action::kTradingAction, itch::kTrading}});
  }
  const Script system_start{{0, Action::kSystemEvent, itch::kStartOfSystemHours}};
  return {{{kMarketOpenTime - 10 * tenth, kMarketOpenTime - 9 * tenth, listings}},
          {{kMarketOpenTime - 9 * tenth, kMarketOpenTime - tenth, system_start}, 0.8 * kPreMarketPercent},
          {{.start_time = kMarketOpenTime - tenth, .end_time = kMarketOpenTime, .imbalance_cross_type = 'O'},
           0.2 * kPreMarketPercent}};
}

std::vector<Period> plan_periods(const TapeOptions& options, const StepLeaders& leaders) {
  const Duration market_duration = get_market_duration(options);
  // 1/400 of the messages at 2 M/s, or faster if that is less than 5 times the mean rate.
  const Duration burst_duration =
      std::min(static_cast<Duration>(options.message_count * 5 / 4), market_duration / 2000);
  const auto get_step_time = [&](int step) { return kMarketOpenTime + market_duration * step / kStepCount; };
  std::vector<Script> scripts = build_market_scripts(options);
  std::vector<Period> periods = plan_pre_market(options);
  const auto append_step = [&](int step, Timestamp end_time, double percent) {
    Segment segment{.start_time = get_step_time(step), .end_time = end_time, .leader = leaders[step]};
    if (step == kStepCount) {
      segment.flow_action = Action::kAfterHoursFlow;
    } else if (step >= kClosingImbalanceStep) {
      segment.imbalance_cross_type = 'C';
    }
    const std::size_t first_index = periods.size();
    if (step % kStepsPerBurst == 0) {
      periods.push_back({segment, kBurstPercent, /*is_burst=*/true});
      segment.start_time += burst_duration;
      periods.back().segment.end_time = segment.start_time;
    }
    periods.push_back({segment, percent});
    periods[first_index].segment.script = std::move(scripts[step]);
  };
  for (const auto& [first_step, end_step, percent] : kIntradayProfile) {
    for (int step = first_step; step < end_step; ++step) {
      append_step(step, get_step_time(step + 1), percent / (end_step - first_step));
    }
  }
  const Timestamp end_time = get_step_time(kStepCount) + market_duration / 26;
  append_step(kStepCount, end_time, kAfterHoursPercent);
  periods.push_back(
      {{end_time,
        end_time,
        {{0, Action::kSystemEvent, itch::kEndOfSystemHours}, {0, Action::kSystemEvent, itch::kEndOfMessages}}}});
  return periods;
}

// Splits a period into segments of equal flow. Outside bursts their durations vary, and so does the rate.
void append_segments(Period period, std::uint64_t flow_count, Random& random, std::vector<Segment>& segments) {
  const std::uint64_t segment_count = 1 + flow_count / kSegmentMessageCount;
  std::vector<double> end_offsets(segment_count);
  double total = 0;
  for (double& offset : end_offsets) offset = total += period.is_burst ? 1 : 0.25 + random.draw_fraction();

  Segment& segment = period.segment;
  const Timestamp start_time = segment.start_time;
  const auto duration = static_cast<double>(segment.end_time - start_time);
  segment.listed_count = std::ranges::count(segment.script, Action::kListing, &Instruction::action);
  if (!segments.empty()) {
    segment.listed_count += segments.back().listed_count;
    segment.first_message_index = segments.back().first_message_index + segments.back().message_count;
  }
  for (std::uint64_t index = 0; index < segment_count; ++index) {
    segment.end_time = start_time + static_cast<Duration>(end_offsets[index] / total * duration);
    segment.message_count = segment.script.size() + (flow_count + index) / segment_count;
    segment.seed = random.draw_bits();
    segments.push_back(segment);
    segment.script.clear();
    segment.start_time = segment.end_time;
    segment.first_message_index += segment.message_count;
  }
}

}  // namespace

DayPlan plan_day(const TapeOptions& options) {
  check_options(options);
  Random random(options.seed);
  std::vector<double> shares = compute_shares(options);
  DayPlan plan{.instruments = plan_instruments(options, add_news_shares(options, shares), random)};

  std::vector<Period> periods = plan_periods(options, plan_leaders(options, shares[0]));
  std::uint64_t flow_count = options.message_count;
  double total_percent = 0;
  for (const Period& period : periods) {
    flow_count -= period.segment.script.size();
    total_percent += period.percent;
  }
  double cumulative_percent = 0;
  std::uint64_t flow_index = 0;
  for (Period& period : periods) {
    // Without news, a leader is less active outside its episode, so that its rank over the whole day is unchanged.
    if (const auto leader = period.segment.leader; leader && options.news.empty()) {
      shares[leader->rank] -= leader->share * period.percent / total_percent;
    }
    cumulative_percent += period.percent;
    const auto flow_end =
        static_cast<std::uint64_t>(cumulative_percent / total_percent * static_cast<double>(flow_count));
    append_segments(std::move(period), flow_end - flow_index, random, plan.segments);
    flow_index = flow_end;
  }
  std::partial_sum(shares.begin(), shares.end(), std::back_inserter(plan.cumulative_weights));
  return plan;
}

}  // namespace lomond::generator
