// Selects the wire form of an outside client's messages.
#pragma once

#include "protocol/ouch5.h"

namespace lomond {

enum class OuchVersion : std::uint8_t { kVersion4, kVersion5 };

// The functions of one version; see ouch.h.
struct OuchCodec {
  std::string_view protocol;  // Its name in a spec.
  std::string_view title;
  void (*append_order)(Bytes&, const OrderMessage&, const ouch::TokenMap&);
  void (*append_report)(Bytes&, const Report&, const ouch::TokenMap&);
  OrderMessage (*parse_order)(ByteSpan, ouch::TokenMap&);
  Report (*parse_report)(ByteSpan, const ouch::TokenMap&);
  ouch::Attribution (*parse_attribution)(ByteSpan);
  std::optional<ouch::UnsupportedOption> (*find_unsupported_option)(ByteSpan);
};

// Indexed by OuchVersion.
inline constexpr std::array kOuchCodecs{
    OuchCodec{"ouch4", "OUCH 4.2", ouch::append_order, ouch::append_report, ouch::parse_order, ouch::parse_report,
              ouch::parse_attribution, ouch::find_unsupported_option},
    OuchCodec{"ouch5", "OUCH 5.0", ouch5::append_order, ouch5::append_report, ouch5::parse_order, ouch5::parse_report,
              ouch5::parse_attribution, ouch5::find_unsupported_option}};

constexpr const OuchCodec& get_codec(OuchVersion version) { return kOuchCodecs[static_cast<std::size_t>(version)]; }

}  // namespace lomond
