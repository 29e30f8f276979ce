#include "book/slice.h"

#include "protocol/itch.h"

namespace lomond {

void SliceInfo::record_system_event(char code, TapeKey key) {
  if (code == itch::kStartOfMessages) start_of_messages_key = std::min(start_of_messages_key, key);
  if (code == itch::kStartOfSystemHours) system_open_key = std::min(system_open_key, key);
  if (code == itch::kStartOfMarketHours) market_open_key = std::min(market_open_key, key);
  if (code == itch::kEndOfMarketHours) market_close_key = std::min(market_close_key, key);
  if (code == itch::kEndOfSystemHours) system_close_key = std::min(system_close_key, key);
}

}  // namespace lomond
