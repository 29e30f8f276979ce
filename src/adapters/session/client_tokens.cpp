#include "adapters/session/client_tokens.h"

#include "base/hash.h"

namespace lomond {
namespace {

std::uint32_t hash_token(const ouch::WireToken& text) {
  return static_cast<std::uint32_t>(hash_bytes(to_bytes({text.data(), text.size()})));
}

}  // namespace

Token ClientTokens::decode_new_token(const ouch::WireToken& token) {
  last_new_text_ = token;
  return decode_existing_token(token) == kInvalidToken ? records_.size() + 1 : kInvalidToken;
}

Token ClientTokens::decode_existing_token(const ouch::WireToken& token) const {
  const Probe probe{hash_token(token), token, *this};
  const auto& shard = shards_[probe.hash % kShardCount];
  const auto slot = shard.find(probe);
  return slot == shard.end() ? kInvalidToken : slot->token;
}

ouch::Attribution ClientTokens::get_attribution(Token token) const {
  const ClientToken entry = get_record(token).token;
  return {entry.firm, entry.capacity};
}

ClientToken ClientTokens::describe_token(const OrderMessage& order, ByteSpan message) const {
  const auto [firm, capacity] =
      order.action == OrderAction::kEnter ? ouch::parse_attribution(message) : get_attribution(order.existing_token);
  return {last_new_text_, firm, capacity};
}

void ClientTokens::add_token(const OrderMessage& order, const ClientToken& token) {
  LOMOND_CHECK(order.token == records_.size() + 1, "token={} follows token {}", order.token, records_.size());
  Record record = order.action == OrderAction::kEnter
                      ? Record{order.token, order.symbol, order.side == 'B' ? Side::kBuy : Side::kSell}
                      : get_record(order.existing_token);
  record.token = token;
  records_.append_element(record);
  const Slot slot{hash_token(token.text), static_cast<std::uint32_t>(order.token)};
  if (order.token <= kMaxIndexedToken) shards_[slot.hash % kShardCount].insert(slot);
}

void ClientTokens::recover_entry(const SessionEntry& entry) {
  if (const auto* token = std::get_if<ClientToken>(&entry)) {
    recovered_token_ = *token;
  } else if (const auto* output = std::get_if<Output>(&entry)) {
    const OrderMessage& order = std::get<OrderOutput>(output->command).message;
    if (order.has_new_token()) add_token(order, recovered_token_);
  }
}

void ClientTokens::release_token(Token token) {
  const Slot slot{hash_token(encode_token(token)), static_cast<std::uint32_t>(token)};
  if (token <= kMaxIndexedToken) shards_[slot.hash % kShardCount].erase(slot);
}

}  // namespace lomond
