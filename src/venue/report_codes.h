// The values of Report::code. docs/reference/matching.md gives their conditions and precedence.
#pragma once

namespace lomond {

namespace reject_reason {
inline constexpr char kNone = 0;
inline constexpr char kClosed = 'C';
inline constexpr char kThrottled = 't';  // An extension: OUCH 4.2 has no such code.
inline constexpr char kCrossUnavailable = 'R';
inline constexpr char kInvalidQuantity = 'Z';
inline constexpr char kInvalidPrice = 'X';
inline constexpr char kInvalidSide = 'O';
inline constexpr char kUnknownSymbol = 'S';
inline constexpr char kHalted = 'H';
inline constexpr char kCrossedMarket = 'q';
inline constexpr char kOpenOrderLimit = 'n';
inline constexpr char kPositionLimit = 'm';
}  // namespace reject_reason

namespace cancel_reason {
inline constexpr char kUserRequest = 'U';
inline constexpr char kImmediateOrCancel = 'I';
inline constexpr char kExpired = 'T';
inline constexpr char kSelfMatch = 'Q';
inline constexpr char kPostOnly = 'G';
inline constexpr char kShortSaleRestriction = 'D';
inline constexpr char kClosed = 'E';
inline constexpr char kThrottled = reject_reason::kThrottled;
inline constexpr char kHalted = 'H';
inline constexpr char kPositionLimit = 'S';
inline constexpr char kInvalidReplace = 'Z';
}  // namespace cancel_reason

// The reject or cancel reason of an order that is open when its session halts. The matcher never produces it.
inline constexpr char kSessionHaltReason = 'h';

// Returns the reason with which an unacceptable Replace cancels the existing order.
constexpr char get_cancel_reason(char reason) {
  switch (reason) {
    case reject_reason::kClosed:
      return cancel_reason::kClosed;
    case reject_reason::kThrottled:
      return cancel_reason::kThrottled;
    case reject_reason::kHalted:
    case reject_reason::kCrossedMarket:
      return cancel_reason::kHalted;
    case reject_reason::kPositionLimit:
      return cancel_reason::kPositionLimit;
    default:
      return cancel_reason::kInvalidReplace;
  }
}

namespace order_state {
inline constexpr char kLive = 'L';
inline constexpr char kDead = 'D';
}  // namespace order_state

namespace liquidity_flag {
inline constexpr char kAdded = 'A';
inline constexpr char kRemoved = 'R';
inline constexpr char kOpeningCross = 'O';
inline constexpr char kClosingCross = 'C';
inline constexpr char kHaltCross = 'H';
}  // namespace liquidity_flag

namespace system_event {
inline constexpr char kStartOfDay = 'S';
inline constexpr char kEndOfDay = 'E';
}  // namespace system_event

}  // namespace lomond
