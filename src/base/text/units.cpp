#include "base/text/units.h"

#include <optional>

#include "base/error.h"
#include "base/text/text.h"

namespace lomond {
namespace {

constexpr Duration kMinute = 60 * kSecond;
constexpr Duration kHour = 60 * kMinute;
constexpr std::string_view kDigits = "0123456789";

constexpr std::pair<std::string_view, Duration> kDurationUnits[] = {{"ns", 1},
                                                                    {"us", kMicrosecond},
                                                                    {"\u00B5s", kMicrosecond},
                                                                    {"\u03BCs", kMicrosecond},
                                                                    {"ms", kMillisecond},
                                                                    {"s", kSecond},
                                                                    {"min", kMinute},
                                                                    {"h", kHour}};

// Returns the decimal number `text` times `scale`, if that is a whole number of at most 18 digits.
std::optional<std::int64_t> scale_decimal(std::string_view text, std::int64_t scale) {
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  if (text.size() > 24 || text.find_first_of(kDigits) == text.npos) return std::nullopt;
  const std::size_t point_index = text.find('.');
  __int128_t numerator = 0;
  __int128_t denominator = 1;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (index == point_index) continue;
    if (text[index] < '0' || text[index] > '9') return std::nullopt;
    numerator = numerator * 10 + (text[index] - '0');
    if (index > point_index) denominator *= 10;
  }
  numerator *= scale;
  if (numerator % denominator != 0 || numerator / denominator >= 1'000'000'000'000'000'000) return std::nullopt;
  return static_cast<std::int64_t>((is_negative ? -numerator : numerator) / denominator);
}

// Parses H:MM, H:MM:SS or H:MM:SS.fffffffff.
std::optional<Timestamp> parse_clock_fields(std::string_view text) {
  if (text.find(':') == text.npos) return std::nullopt;
  Timestamp time = 0;
  for (const Duration unit : {kHour, kMinute, kSecond}) {
    const std::string_view field = text.substr(0, text.find(':'));
    if (field.find_first_not_of(unit == kSecond ? "0123456789." : kDigits) != field.npos) break;
    const auto value = scale_decimal(field, unit);
    if (!value || *value >= 60 * unit) break;
    time += *value;
    if (field.size() == text.size()) return time;
    text.remove_prefix(field.size() + 1);
  }
  return std::nullopt;
}

std::uint64_t get_magnitude(std::int64_t value) {
  return value < 0 ? 0 - static_cast<std::uint64_t>(value) : static_cast<std::uint64_t>(value);
}

// Formats value / 10^decimal_places, and drops trailing zeros down to min_decimal_places.
std::string format_decimal(std::int64_t value, int decimal_places, int min_decimal_places) {
  // An export formats several prices per row, and a format string would cost more than the rest of it.
  std::string digits = std::to_string(get_magnitude(value));
  digits.insert(0, std::max<std::ptrdiff_t>(decimal_places + 1 - std::ssize(digits), 0), '0');
  for (; decimal_places > min_decimal_places && digits.back() == '0'; --decimal_places) digits.pop_back();
  if (decimal_places > 0) digits.insert(digits.end() - decimal_places, '.');
  return value < 0 ? "-" + digits : digits;
}

}  // namespace

std::int64_t parse_decimal(std::string_view text, int decimal_places) {
  std::int64_t scale = 1;
  for (int index = 0; index < decimal_places; ++index) scale *= 10;
  if (const auto value = scale_decimal(trim_whitespace(text), scale)) return *value;
  if (decimal_places == 0) throw InputError("{} is not an integer; write up to 18 digits only", quote_text(text));
  throw InputError("{} is not a valid number; write it like 1234.5, with at most {} decimal places", quote_text(text),
                   decimal_places);
}

Duration parse_duration(std::string_view text) {
  const std::string lowercase = to_lowercase(trim_whitespace(text));
  if (lowercase == "0") return 0;
  for (const auto& [suffix, unit] : kDurationUnits) {
    if (!lowercase.ends_with(suffix)) continue;
    const auto duration = scale_decimal(trim_whitespace({lowercase.data(), lowercase.size() - suffix.size()}), unit);
    if (!duration) continue;
    if (get_magnitude(*duration) > 24 * kHour) throw InputError("the duration {} exceeds 24h", quote_text(text));
    return *duration;
  }
  throw InputError(
      "{} is not a duration in whole nanoseconds; write a number and a unit (ns, us, ms, s, min or h), such as "
      "\"1.5ms\"",
      quote_text(text));
}

Timestamp parse_time_of_day(std::string_view text) {
  std::string fields = to_lowercase(trim_whitespace(text));
  const bool is_afternoon = fields.ends_with("pm");
  const bool is_12_hour_clock = is_afternoon || fields.ends_with("am");
  if (is_12_hour_clock) fields.resize(fields.size() - 2);
  if (const auto time = parse_clock_fields(trim_whitespace(fields))) {
    if (!is_12_hour_clock && *time <= 24 * kHour) return *time;
    if (*time >= kHour && *time < 13 * kHour) return *time % (12 * kHour) + (is_afternoon ? 12 * kHour : 0);
  }
  throw InputError("{} is not a time of day; write HH:MM:SS with up to 9 decimal places, such as 09:30:00.25",
                   quote_text(text));
}

Price parse_price(std::string_view text) {
  text = trim_whitespace(text);
  const Price price = parse_decimal(text.substr(text.starts_with('$') ? 1 : 0), 4);
  if (price < 0) throw InputError("the price {} is negative", quote_text(text));
  return price;
}

Symbol parse_symbol(std::string_view text) {
  text = trim_whitespace(text);
  const auto is_valid = [](char character) { return character > ' ' && character <= '~' && character != ','; };
  if (text.empty() || text.size() > sizeof(Symbol) || !std::ranges::all_of(text, is_valid)) {
    throw InputError("{} is not a symbol; write 1 to 8 ASCII characters without spaces or commas", quote_text(text));
  }
  return Symbol(to_uppercase(text));
}

std::string format_duration(Duration duration) {
  const std::uint64_t magnitude = get_magnitude(duration);
  if (magnitude >= kSecond) return format_decimal(duration, 9, 0) + "s";
  if (magnitude >= kMillisecond) return format_decimal(duration, 6, 0) + "ms";
  if (magnitude >= kMicrosecond) return format_decimal(duration, 3, 0) + "us";
  return fmt::format("{}ns", duration);
}

std::string format_time_of_day(Timestamp time) {
  const std::uint64_t magnitude = get_magnitude(time);
  return fmt::format("{}{:02}:{:02}:{:02}.{:09}", time < 0 ? "-" : "", magnitude / kHour, magnitude / kMinute % 60,
                     magnitude / kSecond % 60, magnitude % kSecond);
}

std::string format_price(Price price) { return format_decimal(price, 4, 2); }

}  // namespace lomond
