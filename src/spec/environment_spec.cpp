#include "spec/environment_spec.h"

#include <charconv>
#include <cmath>
#include <numeric>

#include "base/text/csv.h"
#include "base/text/suggestion.h"
#include "base/text/text.h"
#include "base/text/units.h"
#include "runtime/stream/shared_inputs.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxSampleFileSize = 64 << 20;
constexpr std::size_t kMaxSampleCount = 10'000;
constexpr std::size_t kMaxTimedSampleCount = 500'000;

const std::vector<std::string> kSampleUnits = {"ns", "us", "ms", "s"};

bool starts_with_number(const std::string& field) { return field.find_first_of("0123456789.+-") == 0; }

// Returns the element of kSampleUnits that ends a column name such as "latency_us" or "Delay (msec)", or "".
std::string find_column_unit(std::string_view column) {
  const std::vector<std::string_view> spellings[] = {
      {"ns", "nsec", "nsecs", "nanos", "nanosecond", "nanoseconds"},
      {"us", "\u00B5s", "\u03BCs", "usec", "usecs", "micros", "microsecond", "microseconds"},
      {"ms", "msec", "msecs", "millis", "millisecond", "milliseconds"},
      {"s", "sec", "secs", "second", "seconds"}};
  // The lowercase form comes first, because "mS" is not camel case.
  for (const std::string& name : {normalize_column_name(to_lowercase(column)), normalize_column_name(column)}) {
    for (const auto& words : spellings) {
      if (std::ranges::count(words, name.substr(name.rfind('_') + 1)) > 0) return std::string(words.front());
    }
  }
  return "";
}

bool has_any_word(std::string_view text, std::initializer_list<std::string_view> words) {
  const std::string name = fmt::format("_{}_", normalize_column_name(to_lowercase(text)));
  return std::ranges::any_of(words, [&](auto word) { return name.find(fmt::format("_{}_", word)) != name.npos; });
}

// Tells a column name from a sample that is no number, such as "NaN" or "<1ms". Other text directly below a text row
// is ambiguous, because that row can be a title or the header.
bool is_column_name(std::string_view text, bool follows_text_row) {
  const std::string name = normalize_column_name(text);
  if (name.empty() || starts_with_number(name)) return false;
  if (!find_column_unit(text).empty() ||
      has_any_word(text, {"latency", "latencies", "delay", "delays", "duration", "rtt"}))
    return true;
  return !follows_text_row && !text.starts_with('#') &&
         !has_any_word(text, {"nan", "na", "n_a", "null", "none", "inf", "infinity", "timeout", "error"});
}

// Moves the reader to the first row that has a number. Returns the column name above it, if there is one.
std::string skip_single_column_header(CsvReader& reader) {
  std::string name;
  std::size_t line_number = 0;
  bool follows_text_row = false;
  while (reader.read_row() && std::ranges::none_of(reader.get_fields(), starts_with_number)) {
    const bool is_adjacent = !name.empty() && !name.starts_with("sep=") && reader.get_line_number() == line_number + 1;
    follows_text_row = is_adjacent || !find_column_unit(name).empty();
    name = reader.get_fields().back();
    line_number = reader.get_line_number();
  }
  if (name.empty() || is_column_name(name, follows_text_row)) return name;
  throw InputError("{} on line {} is not a delay; remove it, or name it with column = \"NAME\" if it is the header",
                   quote_text(name), line_number);
}

std::string_view get_only_field(const CsvReader& reader) {
  const std::vector<std::string>& fields = reader.get_fields();
  if (std::ranges::count(fields, "") + 1 == std::ssize(fields)) return fields.back();
  throw InputError("the row has several values; select one with column = \"NAME\", and use decimal points");
}

// A number without a unit is rounded to nanoseconds, since programs write such columns in floating point.
Duration parse_sample(std::string_view text, const std::string& unit) {
  double number = 0;
  const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (status != std::errc() || end != text.data() + text.size() || !std::isfinite(number)) return parse_duration(text);
  if (unit.empty()) throw InputError("{} has no unit; add unit = \"us\" (or ns, ms, s) beside 'csv'", quote_text(text));
  return std::llround(std::clamp(number * static_cast<double>(parse_duration("1" + unit)), -1e18, 1e18));
}

void reject_summary_row(const CsvReader& reader) {
  const std::string label = normalize_column_name(reader.get_fields().front());
  if (label.ends_with("total") || label == "sum" || label == "mean" || label == "average") {
    throw InputError("the row '{}' is a summary, not a sample; remove it", reader.get_fields().front());
  }
}

// A plain integer is nanoseconds since midnight, as in an export. A leading ISO 8601 date is ignored.
Timestamp parse_sample_time(std::string_view text) {
  if (text.size() > 11 && text[4] == '-' && text[7] == '-' && (text[10] == ' ' || text[10] == 'T'))
    return parse_time_of_day(text.substr(11));
  Timestamp time = 0;
  const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), time);
  const bool is_integer = status == std::errc() && end == text.data() + text.size();
  // A smaller number is probably in another unit.
  return is_integer && time >= 100 * kSecond && time <= 86'400 * kSecond ? time : parse_time_of_day(text);
}

struct DelaySamples {
  std::vector<Duration> delays;
  std::vector<Timestamp> times;  // Empty without a time column.
};

// An empty `column` selects the only column. An empty `unit` selects the suffix of its name, as in "latency_us".
DelaySamples read_samples(CsvReader& reader, const std::string& column, const std::string& time_column,
                          std::string unit, Duration minimum) {
  const std::string time_name = normalize_column_name(time_column);
  if (!column.empty()) {
    reader.read_header(column);
    if (!time_column.empty() && std::ranges::count(reader.get_columns(), time_name) == 0) {
      throw InputError("the header has no time_column {}{}", quote_text(time_column),
                       suggest_or_list_names(time_name, reader.get_columns()));
    }
    reader.read_row();
  }
  const std::string header = column.empty() ? skip_single_column_header(reader) : column;
  const std::string name = normalize_column_name(header);
  if (const std::string header_unit = find_column_unit(header); !header_unit.empty()) {
    if (!unit.empty() && unit != header_unit) {
      throw InputError("unit = \"{}\" contradicts the column name {}; remove 'unit' or rename the column", unit,
                       quote_text(header));
    }
    unit = header_unit;
  }
  DelaySamples samples;
  for (; !reader.get_fields().empty(); reader.read_row()) {
    reject_summary_row(reader);
    const std::string_view field = column.empty() ? get_only_field(reader) : reader.get_field(name);
    if (field.empty()) continue;
    if (!time_column.empty()) samples.times.push_back(parse_sample_time(reader.get_field(time_name)));
    const Duration sample = samples.delays.emplace_back(parse_sample(field, unit));
    if (sample < minimum || sample > kMaxDelay) {
      throw InputError("the delay must be from {} to {}, not {}", format_duration(minimum), format_duration(kMaxDelay),
                       format_duration(sample));
    }
  }
  if (samples.delays.empty()) throw InputError("the file has no samples");
  return samples;
}

// Sorts the samples, and reduces them to kMaxSampleCount evenly spaced quantiles, both extremes included.
std::vector<Duration> compute_quantiles(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  if (samples.size() <= kMaxSampleCount) return samples;
  std::vector<Duration> quantiles;
  for (std::size_t index = 0; index < kMaxSampleCount; ++index) {
    quantiles.push_back(samples[index * (samples.size() - 1) / (kMaxSampleCount - 1)]);
  }
  return quantiles;
}

// Sorts the samples by time, and reduces them to kMaxTimedSampleCount evenly spaced ones.
DelayDistribution make_timed_distribution(const DelaySamples& samples) {
  std::vector<std::size_t> indices(samples.times.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::sort(indices, {},
                    [&](std::size_t index) { return std::pair(samples.times[index], samples.delays[index]); });
  const std::size_t count = std::min(indices.size(), kMaxTimedSampleCount);
  std::vector<Duration> values(2 * count);
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t sample_index = indices[index * indices.size() / count];
    values[index] = samples.times[sample_index];
    values[count + index] = samples.delays[sample_index];
  }
  return {DelayDistribution::Kind::kTimed, std::move(values)};
}

DelayDistribution parse_empirical_distribution(const TomlValue& table, const TomlValue& file, Duration minimum) {
  std::string column;
  std::string time_column;
  std::string unit;
  if (const TomlValue* value = table.find_value("column")) column = value->get_string();
  if (const TomlValue* value = table.find_value("time_column")) {
    time_column = value->get_string();
    column = table.get_value("column").get_string();
    if (time_column.empty() || column.empty())
      value->locate_errors([] { throw InputError("'time_column' and 'column' must not be empty"); });
  }
  if (const TomlValue* value = table.find_value("unit")) unit = kSampleUnits[value->get_choice(kSampleUnits)];
  table.check_unknown_keys();
  const std::string content = file.get_file_content(kMaxSampleFileSize);
  DelaySamples samples;
  const auto read_rows = [&](CsvReader& reader) { samples = read_samples(reader, column, time_column, unit, minimum); };
  table.locate_errors([&] { read_csv(content, file.get_string(), read_rows); });
  DelayDistribution distribution = time_column.empty() ? DelayDistribution{DelayDistribution::Kind::kEmpirical,
                                                                           compute_quantiles(std::move(samples.delays))}
                                                       : make_timed_distribution(samples);
  share_large_inputs(distribution);
  return distribution;
}

DelayDistribution parse_distribution(const TomlValue& value, Duration minimum) {
  if (!value.is_table()) return DelayDistribution::make_constant(value.get_duration(minimum, kMaxDelay));
  const TomlValue& first = value.get_exclusive_value({"min", "csv"});
  if (first.get_key() == "csv") return parse_empirical_distribution(value, first, minimum);
  const Duration lower_bound = first.get_duration(1, kMaxDelay);
  const Duration upper_bound = value.get_value("max").get_duration(lower_bound, kMaxDelay);
  if (lower_bound == upper_bound) return DelayDistribution::make_constant(lower_bound);
  return {DelayDistribution::Kind::kLogUniform, {lower_bound, upper_bound}};
}

constexpr std::array kEnvironmentKeys{"order_delay", "report_delay", "feed_delay",   "recovery_delay",
                                      "timer_delay", "feed_loss",    "clock_offset", "compute_delay"};

using EnvironmentSetter = std::function<void(EnvironmentConfig&)>;

template <typename Type>
EnvironmentSetter make_setter(Type EnvironmentConfig::* member, Type value) {
  return [member, value = std::move(value)](EnvironmentConfig& environment) { environment.*member = value; };
}

// `value` belongs to one of kEnvironmentKeys.
EnvironmentSetter parse_environment_value(const TomlValue& value) {
  const std::string& key = value.get_key();
  // Without a delay, an order's report would sort before the input that caused the order.
  if (key == "order_delay") return make_setter(&EnvironmentConfig::order_delay, parse_distribution(value, 1));
  if (key == "report_delay") return make_setter(&EnvironmentConfig::report_delay, parse_distribution(value, 1));
  if (key == "feed_delay") return make_setter(&EnvironmentConfig::feed_delay, parse_distribution(value, 0));
  if (key == "recovery_delay") return make_setter(&EnvironmentConfig::recovery_delay, parse_distribution(value, 0));
  if (key == "timer_delay") return make_setter(&EnvironmentConfig::timer_delay, parse_distribution(value, 0));
  if (key == "compute_delay") return make_setter(&EnvironmentConfig::compute_delay, parse_distribution(value, 0));
  if (key == "feed_loss") return make_setter(&EnvironmentConfig::feed_loss, value.get_number(0, 1));
  return make_setter(&EnvironmentConfig::clock_offset, value.get_duration(-kMaxDelay, kMaxDelay));
}

// Returns "_50us", "_25us_1ms", or the stem and column of a CSV file.
std::string format_value_suffix(const TomlValue& value) {
  if (!value.is_table())
    return std::visit([](const auto& scalar) { return fmt::format("_{}", scalar); }, value.get_scalar());
  const TomlValue* file = value.find_value("csv");
  if (file == nullptr) return format_value_suffix(value.get_value("min")) + format_value_suffix(value.get_value("max"));
  const TomlValue* column = value.find_value("column");
  const TomlValue* time_column = value.find_value("time_column");
  return "_" + Path(file->get_string()).replace_extension().string() + (column ? format_value_suffix(*column) : "") +
         (time_column ? format_value_suffix(*time_column) : "");
}

// A null environment is a path to which `table` does not apply.
void apply_keys(const TomlValue& table, EnvironmentConfig* sim, EnvironmentConfig* live,
                std::vector<EnvironmentList>& lists) {
  const std::string prefix = sim != nullptr && live != nullptr ? "-" : "-" + table.get_key() + "_";
  for (const char* key : kEnvironmentKeys) {
    const TomlValue* value = table.find_value(key);
    if (value == nullptr) continue;
    for (EnvironmentList& list : lists) {
      if (list.values->get_key() != key) continue;
      list.applies_to_sim &= sim == nullptr;
      list.applies_to_live &= live == nullptr;
    }
    if (!value->is_array()) {
      const EnvironmentSetter apply_value = parse_environment_value(*value);
      if (sim != nullptr) apply_value(*sim);
      if (live != nullptr) apply_value(*live);
      continue;
    }
    lists.push_back({value, sim != nullptr, live != nullptr});
    for (const TomlValue& element : value->get_elements()) {
      EnvironmentSetter apply_value = parse_environment_value(element);
      lists.back().alternatives.push_back({prefix + key + format_value_suffix(element), std::move(apply_value)});
    }
  }
}

}  // namespace

void apply_environment(const TomlValue& table, EnvironmentConfig& sim, EnvironmentConfig& live,
                       std::vector<EnvironmentList>& lists) {
  apply_keys(table, &sim, &live, lists);
  if (const TomlValue* overrides = table.find_value("sim")) apply_keys(*overrides, &sim, nullptr, lists);
  if (const TomlValue* overrides = table.find_value("live")) apply_keys(*overrides, nullptr, &live, lists);
  std::erase_if(lists, [](const EnvironmentList& list) { return !list.applies_to_sim && !list.applies_to_live; });
}

}  // namespace lomond
