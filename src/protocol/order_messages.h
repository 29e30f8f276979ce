// The content of OUCH messages, with numeric tokens. A session's tokens increase strictly.
#pragma once

#include "lomond/types.h"

namespace lomond {

using Token = std::uint64_t;

// Only outside clients send kModify.
enum class OrderAction : std::uint8_t { kEnter, kReplace, kCancel, kModify };

// An inbound message. Fields that its wire form lacks keep their defaults.
struct OrderMessage {
  OrderAction action = OrderAction::kEnter;
  Token token = 0;           // The new order's token; for kCancel and kModify, that of the existing order.
  Token existing_token = 0;  // kReplace only.
  Symbol symbol;             // kEnter only.
  char side = ' ';           // kEnter and kModify: B, S, T or E.
  std::uint32_t shares = 0;  // For kCancel, the intended size. Includes earlier fills.
  std::uint32_t price = 0;
  TimeInForce time_in_force = 0;
  char display = ' ';  // Y or A; P or L for post-only.

  bool has_new_token() const { return action == OrderAction::kEnter || action == OrderAction::kReplace; }
  bool operator==(const OrderMessage&) const = default;
};

// An outbound message. Fields that its wire form lacks keep their defaults, so encoding and decoding is lossless.
struct Report {
  ReportType type = ReportType::kSystem;
  Timestamp timestamp = 0;
  Token token = 0;
  Token previous_token = 0;  // kReplaced only.
  Symbol symbol;             // kAccepted and kReplaced only, like side, time_in_force and display.
  char side = ' ';
  std::uint32_t shares = 0;  // Accepted, open after a replace, executed or cancelled.
  std::uint32_t price = 0;   // kAccepted, kReplaced and kFilled.
  TimeInForce time_in_force = 0;
  char display = ' ';
  char code = ' ';              // Order state, reject reason, liquidity flag, cancel reason or system event.
  std::uint64_t reference = 0;  // Order reference of kAccepted and kReplaced; match number of kFilled.

  // Order Modified is a kReplaced that keeps its token. Of the optional fields it has only side and shares.
  bool is_order_modified() const { return type == ReportType::kReplaced && token == previous_token; }
  bool operator==(const Report&) const = default;
};

// An inbound message and the venue time at which it arrives.
struct TimedOrder {
  Timestamp arrival_time = 0;
  OrderMessage message;

  bool operator==(const TimedOrder&) const = default;
};

}  // namespace lomond
