// Durations, times of day, prices and symbols as text. Parsing is exact, and throws InputError that quotes the text.
#pragma once

#include <string>
#include <string_view>

#include "lomond/types.h"

namespace lomond {

// Returns the decimal number `text` times 10^decimal_places, which must be a whole number of at most 18 digits.
std::int64_t parse_decimal(std::string_view text, int decimal_places);
// Parses "25us", "1.5 ms" or "-2s". The units are ns, us, ms, s, min and h, and the magnitude is at most 24h.
Duration parse_duration(std::string_view text);
// Parses "09:30", "09:30:00", "09:30:00.000000001" or "4:00 PM".
Timestamp parse_time_of_day(std::string_view text);
// Parses dollars, such as "291.10" or "$0.0001". The result is not negative.
Price parse_price(std::string_view text);
// Parses a ticker of 1 to 8 printable ASCII characters, and converts it to upper case.
Symbol parse_symbol(std::string_view text);

// Each result is exact, so parsing it returns the argument.
std::string format_duration(Duration duration);  // "4.1ms"
std::string format_time_of_day(Timestamp time);  // "09:30:00.000000000"
std::string format_price(Price price);           // "291.10" or "0.0001"; negative for negative Money.

}  // namespace lomond
