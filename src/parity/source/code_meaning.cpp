#include "parity/source/code_meaning.h"

namespace lomond {
namespace {

struct CodeMeaning {
  char code;
  std::string_view meaning;
};

constexpr CodeMeaning kRejectMeanings[] = {{'C', "venue closed"},           {'t', "throttled"},
                                           {'a', "gateway overloaded"},     {'N', "unsupported minimum quantity"},
                                           {'R', "cross not available"},    {'d', "unsupported sweep"},
                                           {'D', "unsupported display"},    {'Z', "invalid quantity"},
                                           {'X', "invalid price"},          {'O', "invalid side or customer type"},
                                           {'S', "unknown symbol"},         {'H', "instrument halted"},
                                           {'q', "book locked or crossed"}, {'n', "open order limit"},
                                           {'m', "position limit"},         {'h', "session halted"}};
constexpr CodeMeaning kCancelMeanings[] = {{'U', "on request"},
                                           {'I', "immediate-or-cancel remainder"},
                                           {'T', "expired"},
                                           {'Q', "self-match"},
                                           {'G', "post-only would take"},
                                           {'D', "short sale price test"},
                                           {'E', "venue closed"},
                                           {'t', "throttled"},
                                           {'H', "halted or crossed"},
                                           {'S', "position limit"},
                                           {'Z', "invalid replace"},
                                           {'h', "session halted"}};
constexpr CodeMeaning kOrderStateMeanings[] = {{'L', "open"}, {'D', "no shares open"}};
constexpr CodeMeaning kLiquidityMeanings[] = {{'A', "added liquidity"},
                                              {'R', "removed liquidity"},
                                              {'O', "opening cross"},
                                              {'C', "closing cross"},
                                              {'H', "halt cross"}};
constexpr CodeMeaning kSessionEventMeanings[] = {{'S', "start of day"}, {'E', "end of day"}};
constexpr CodeMeaning kCrossMeanings[] = {
    {'O', "opening cross"}, {'C', "closing cross"}, {'H', "halt cross"}, {'I', "intraday cross"}};
constexpr CodeMeaning kTradingStateMeanings[] = {
    {'T', "trading"}, {'H', "halted"}, {'P', "paused"}, {'Q', "quotation only"}};
constexpr CodeMeaning kSystemEventMeanings[] = {{'O', "start of messages"},     {'S', "start of system hours"},
                                                {'Q', "start of market hours"}, {'M', "end of market hours"},
                                                {'E', "end of system hours"},   {'C', "end of messages"}};
constexpr CodeMeaning kRestrictionMeanings[] = {
    {'0', "no price test"}, {'1', "price test begins"}, {'2', "price test continues"}};
constexpr CodeMeaning kCircuitBreakerMeanings[] = {{'1', "level 1"}, {'2', "level 2"}, {'3', "level 3"}};

std::span<const CodeMeaning> get_meanings(ReportType type) {
  if (type == ReportType::kRejected) return kRejectMeanings;
  if (type == ReportType::kCanceled) return kCancelMeanings;
  if (type == ReportType::kFilled) return kLiquidityMeanings;
  if (type == ReportType::kSystem) return kSessionEventMeanings;
  return kOrderStateMeanings;
}

std::span<const CodeMeaning> get_meanings(MarketEventType type) {
  if (type == MarketEventType::kAuctionTrade || type == MarketEventType::kImbalance) return kCrossMeanings;
  if (type == MarketEventType::kShortSaleRestriction) return kRestrictionMeanings;
  if (type == MarketEventType::kCircuitBreaker) return kCircuitBreakerMeanings;
  if (type == MarketEventType::kTradingAction) return kTradingStateMeanings;
  if (type == MarketEventType::kSystemEvent) return kSystemEventMeanings;
  return {};
}

std::string_view find_meaning(std::span<const CodeMeaning> meanings, char code) {
  const auto entry = std::ranges::find(meanings, code, &CodeMeaning::code);
  return entry == meanings.end() ? "" : entry->meaning;
}

}  // namespace

std::string_view describe_code(const SessionEvent& event) {
  if (const ReportInput* input = event.get_report())
    return find_meaning(get_meanings(input->report.type), input->report.code);
  const MarketEvent* market_event = event.get_market_event();
  if (market_event == nullptr) return "";
  return find_meaning(get_meanings(market_event->type), market_event->type > MarketEventType::kOther
                                                            ? market_event->get_action()
                                                            : market_event->get_code());
}

}  // namespace lomond
