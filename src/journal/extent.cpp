#include "journal/extent.h"

#include <charconv>

#include "base/error.h"

namespace lomond::journal {
namespace {

// No stream name contains it.
constexpr char kLinkSeparator = '@';
// A link has the group in its low bits, and a random number other than 0 in the rest.
constexpr Seal kLinkGroupLimit = 1 << 16;

}  // namespace

Seal make_link(std::size_t group_index, std::uint64_t random_bits) {
  LOMOND_CHECK(group_index < kLinkGroupLimit, "group_index={} is not below {}", group_index, kLinkGroupLimit);
  return (random_bits | 1) * kLinkGroupLimit + group_index;
}

std::string get_linked_extent(std::string_view extent, Seal link) {
  return fmt::format("{}{}{:016x}", extent.substr(0, extent.find(kLinkSeparator)), kLinkSeparator, link);
}

std::optional<std::size_t> find_linked_group(std::string_view extent) {
  const std::size_t index = extent.find(kLinkSeparator);
  Seal link = kNoSeal;
  if (index != std::string_view::npos)
    std::from_chars(extent.data() + index + 1, extent.data() + extent.size(), link, 16);
  return is_link(link) ? std::optional(link % kLinkGroupLimit) : std::nullopt;
}

}  // namespace lomond::journal
