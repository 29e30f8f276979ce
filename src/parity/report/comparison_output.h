// A comparison as JSON and as text.
#pragma once

#include "parity/compare/event_context.h"
#include "parity/difference/order_comparison.h"
#include "parity/report/json_writer.h"

namespace lomond {

// These write members of the current object.
void write_event_members(JsonWriter& json, const SessionEvent& event);
void write_halt_members(JsonWriter& json, const Halt& halt);
// Omits the race and the timeline.
void write_context_members(JsonWriter& json, const EventContext& context);
// Reads the input at which the session halted, the events before it and the book.
void write_halt_context_members(JsonWriter& json, const SessionScan& session);
void write_comparison_members(JsonWriter& json, const OrderComparison& comparison);
void write_comparison_members(JsonWriter& json, const Comparison& comparison);

// Returns lines for a terminal. Unless is_detailed, omits the events and the book.
std::string format_comparison(std::string_view strategy_name, const Comparison& comparison, bool is_detailed);
std::string format_comparison(std::string_view strategy_name, const OrderComparison& comparison);
// Returns "3 strategies: 2 identical, 1 venue".
std::string format_verdict_counts(std::span<const Verdict> verdicts);
// Replaces control characters other than newlines, which strategies and tapes can supply.
std::string make_printable(std::string text);

}  // namespace lomond
