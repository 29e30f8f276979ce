// Byte buffers and views.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace lomond {

using Bytes = std::vector<std::uint8_t>;
using ByteSpan = std::span<const std::uint8_t>;

inline ByteSpan to_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view to_text(ByteSpan bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

inline void append_bytes(Bytes& output, ByteSpan bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); }

}  // namespace lomond
