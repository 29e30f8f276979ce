#include "parity/report/deviation.h"

#include <cmath>

#include "base/text/units.h"

namespace lomond {
namespace {

// A defect that was present last night must still outrank a strategy that never deviates.
constexpr double kRepeatedScoreWeight = 1.0 / 3;
// Fewer events than this say little about a rate.
constexpr double kSmallCount = 20;

double count_doublings(auto value, auto reference, double smoothing) {
  return std::max(0.0,
                  std::log2((static_cast<double>(value) + smoothing) / (static_cast<double>(reference) + smoothing)));
}

// Returns the greatest value of any instrument that has fills.
double find_greatest_value(const SessionScan& session, auto get_value) {
  double greatest = 0;
  for (const auto& [symbol_bits, instrument] : session.profile.instruments) {
    if (instrument.position_count > 0) greatest = std::max(greatest, get_value(instrument));
  }
  return greatest;
}

Quantity get_mean_position(const SessionScan& session) {
  return std::llround(find_greatest_value(session, [](const InstrumentProfile& instrument) {
    return std::abs(instrument.position_sum) / instrument.position_count;
  }));
}

// The root mean square.
double get_typical_position(const SessionScan& session) {
  return find_greatest_value(session, [](const InstrumentProfile& instrument) {
    return std::sqrt(instrument.squared_position_sum / instrument.position_count);
  });
}

class DeviationMeter {
 public:
  DeviationMeter(const SessionScan& sim, const SessionScan& live) : sim_(sim), live_(live) {}

  std::vector<DeviationMeasure> list_measures() const {
    const TradingProfile& sim = sim_.profile;
    const TradingProfile& live = live_.profile;
    const auto sim_messages = sim_.end->totals.order_messages;
    const auto live_messages = live_.end->totals.order_messages;
    DeviationMeasure messages = measure_increase("order_messages", sim_messages, live_messages, kSmallCount);
    // A correct strategy sends fewer messages while it waits for slower answers.
    messages.raw_score += count_doublings(sim_messages, live_messages, kSmallCount) / 8;
    return {measure_increase("peak_position", sim_.exposure.position.magnitude, live_.exposure.position.magnitude,
                             get_fill_size(), get_peak_weight()),
            measure_increase("mean_position", get_mean_position(sim_), get_mean_position(live_),
                             get_fill_size() + get_typical_position(sim_), get_position_confinement() / 2),
            measure_increase("peak_net_position", sim.peak_net_position, live.peak_net_position, 2 * get_fill_size(),
                             live.instruments.size() > 1 ? 1 : 0),
            measure_increase("peak_working_orders", sim.peak_working_orders, live.peak_working_orders, 1),
            measure_increase("traded_shares", sim.traded_shares, live.traded_shares, kSmallCount * get_fill_size()),
            measure_increase("rejects", sim_.rejects.magnitude, live_.rejects.magnitude, kSmallCount, 0.5),
            messages,
            measure_final_position(),
            measure_stall(),
            measure_profit()};
  }

 private:
  static DeviationMeasure measure_increase(const std::string& name, auto sim_value, auto live_value, double smoothing,
                                           double weight = 1) {
    std::string words = name;
    std::ranges::replace(words, '_', ' ');
    return {name, fmt::format("{}: {} in live, {} in sim", words, live_value, sim_value),
            weight * count_doublings(live_value, sim_value, smoothing)};
  }

  double get_fill_size() const {
    const SessionScan& session = sim_.end->totals.fills > 0 ? sim_ : live_;
    return static_cast<double>(std::max<Quantity>(1, session.profile.traded_shares)) /
           static_cast<double>(std::max<std::uint64_t>(1, session.end->totals.fills));
  }

  // A random walk with the same fills would peak near the root of their squared sum. A position that stays far below
  // that has a cap, so a small excess means more.
  double get_position_confinement() const {
    const double walk_size = find_greatest_value(
        sim_, [](const InstrumentProfile& instrument) { return std::sqrt(instrument.squared_fill_sum); });
    return std::clamp(walk_size / static_cast<double>(sim_.exposure.position.magnitude + 1), 0.75, 3.0);
  }

  // A cap is reached often. A peak far above the typical position, as a hedger has, is one event and varies widely.
  double get_peak_weight() const {
    const double typical_share = get_typical_position(sim_) / static_cast<double>(sim_.exposure.position.magnitude + 1);
    return std::clamp(12 * typical_share * typical_share, 0.75, get_position_confinement());
  }

  // Applies to a strategy that closes its positions in `sim`.
  DeviationMeasure measure_final_position() const {
    const auto sum_positions = [](const SessionScan& session) {
      Quantity sum = 0;
      for (const auto& [symbol_bits, holding] : session.fills.holdings) sum += std::abs(holding.position);
      return sum;
    };
    const Quantity sim_position = sum_positions(sim_);
    const bool closes_positions = sim_position == 0 && static_cast<double>(sim_.end->totals.fills) >= kSmallCount;
    return measure_increase("final_position", sim_position, sum_positions(live_),
                            get_fill_size() + get_typical_position(sim_), closes_positions ? 0.75 : 0);
  }

  // Returns the share of its time in `sim` for which `live` no longer placed orders on one side, as a strategy does
  // that waits for an answer which never comes.
  double get_stalled_fraction(const SideActivity& sim, const InstrumentProfile& instrument, Side side) const {
    const SideActivity& live = instrument.sides[static_cast<std::size_t>(side)];
    const Quantity position = side == Side::kBuy ? instrument.position : -instrument.position;
    const bool may_be_at_cap = position > 0 && 2 * position >= sim_.exposure.position.magnitude &&
                               instrument.sides[1 - static_cast<std::size_t>(side)].last_time >= live.last_time;
    if (sim.last_time <= live.last_time || may_be_at_cap) return 0;
    const auto get_ratio = [&](const SideActivity& activity) {
      return static_cast<double>(sim.last_time - live.last_time) /
             static_cast<double>(activity.last_time - activity.first_time + 1);
    };
    const double fraction = std::min(1.0, get_ratio(sim));
    // Both sessions' rates must predict many orders in that time.
    double missing_count = fraction * static_cast<double>(sim.order_count);
    if (live.order_count > 0)
      missing_count = std::min(missing_count, get_ratio(live) * static_cast<double>(live.order_count));
    return fraction * std::min(1.0, missing_count / kSmallCount);
  }

  DeviationMeasure measure_stall() const {
    DeviationMeasure greatest{"stalled_orders"};
    for (const auto& [symbol_bits, sim] : sim_.profile.instruments) {
      const auto entry = live_.profile.instruments.find(symbol_bits);
      const InstrumentProfile live = entry == live_.profile.instruments.end() ? InstrumentProfile() : entry->second;
      for (const Side side : {Side::kBuy, Side::kSell}) {
        const auto index = static_cast<std::size_t>(side);
        const double score = 3 * get_stalled_fraction(sim.sides[index], live, side);
        if (score == 0 || score < greatest.raw_score) continue;
        const std::string description =
            fmt::format("last {} order in {}: {} in live, {} in sim", side == Side::kBuy ? "buy" : "sell",
                        std::bit_cast<Symbol>(symbol_bits).get_text(),
                        live.sides[index].order_count == 0 ? "none" : format_time_of_day(live.sides[index].last_time),
                        format_time_of_day(sim.sides[index].last_time));
        if (score > greatest.raw_score || description < greatest.description)
          greatest = {greatest.name, description, score};
      }
    }
    return greatest;
  }

  // Delay costs a correct strategy up to about a cent a share, and chance a part of the range of its P&L.
  DeviationMeasure measure_profit() const {
    Money lowest = std::min<Money>(0, sim_.end->profit);
    Money highest = std::max<Money>(0, sim_.end->profit);
    for (const FillSample& sample : sim_.fills.samples) {
      lowest = std::min(lowest, sample.profit);
      highest = std::max(highest, sample.profit);
    }
    const double scale = static_cast<double>(highest - lowest) +
                         (static_cast<double>(sim_.profile.traded_shares) + kSmallCount * get_fill_size()) * kCent;
    const Money difference = live_.end->profit - sim_.end->profit;
    return {"pnl",
            fmt::format("P&L: {} in live, {} in sim", format_price(live_.end->profit), format_price(sim_.end->profit)),
            count_doublings(std::abs(difference), 0, scale) * (difference < 0 ? 0.75 : 0.5)};
  }

  const SessionScan& sim_;
  const SessionScan& live_;
};

double get_previous_score(const StoredOutcome* previous, const std::string& strategy_name, const std::string& name) {
  if (previous == nullptr) return 0;
  const StrategyOutcome* strategy = previous->find_strategy(strategy_name);
  if (strategy == nullptr || !strategy->deviation) return 0;
  const Deviation& deviation = *strategy->deviation;
  const auto measure = std::ranges::find(deviation.measures, name, &DeviationMeasure::name);
  return measure == deviation.measures.end() ? 0 : measure->raw_score;
}

}  // namespace

Deviation measure_deviation(const SessionScan& sim, const SessionScan& live, const StoredOutcome* previous) {
  Deviation deviation{.measures = DeviationMeter(sim, live).list_measures()};
  std::erase_if(deviation.measures, [](const DeviationMeasure& measure) { return measure.raw_score == 0; });
  for (DeviationMeasure& measure : deviation.measures) {
    const double repeated_score =
        std::min(measure.raw_score, get_previous_score(previous, sim.strategy_name, measure.name));
    measure.score = measure.raw_score - (1 - kRepeatedScoreWeight) * repeated_score;
    deviation.score = std::hypot(deviation.score, measure.score);
  }
  std::ranges::stable_sort(deviation.measures, std::greater(), &DeviationMeasure::score);
  return deviation;
}

Cell make_score_cell(double score) { return DoubleBits{std::bit_cast<std::uint64_t>(std::round(score * 1000) / 1000)}; }

void write_deviation_members(JsonWriter& json, const Deviation& deviation) {
  json.write_value("score", make_score_cell(deviation.score));
  json.write_objects("measures", deviation.measures, [&](const DeviationMeasure& measure) {
    json.write_value("name", measure.name);
    json.write_value("description", measure.description);
    json.write_value("score", make_score_cell(measure.score));
    json.write_value("raw_score", make_score_cell(measure.raw_score));
  });
}

}  // namespace lomond
