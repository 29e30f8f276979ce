// Decodes the OUCH messages of a real venue, which has more types than Lomond's.
#pragma once

#include "protocol/ouch_codec.h"

namespace lomond {

// The numeric tokens of `message` and `report` are meaningless. Either version's text tokens replace them.
struct CapturedOrder {
  std::optional<OrderMessage> message;  // Absent for a type that the venue does not model.
  ouch::WireToken token{};
  ouch::WireToken existing_token{};  // Of a Replace.
  ouch::Attribution attribution;
  std::string_view unmodelled_name;  // Of that type or of an option; empty if there is none, or it has no effect.
};

struct CapturedReport {
  std::optional<Report> report;  // Likewise.
  Timestamp time = 0;
  ouch::WireToken token{};
  ouch::WireToken previous_token{};
  std::uint64_t new_reference = 0;  // If not 0, the tape has the order under this reference from now on.
  std::string_view unmodelled_name;
};

// Both throw Error for a malformed message or an unknown type.
CapturedOrder decode_order(OuchVersion version, ByteSpan message);
CapturedReport decode_report(OuchVersion version, ByteSpan message);

// Returns the version of an Enter Order, and nullopt for any other message.
std::optional<OuchVersion> detect_ouch_version(ByteSpan message);
// Whether `message` concerns an order in either version.
bool is_ouch_message(ByteSpan message, bool is_inbound);

}  // namespace lomond
