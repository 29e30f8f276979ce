#include "adapters/session/client_tokens.h"

#include "base/hash.h"

namespace lomond {
namespace {

constexpr const char* kProtocolParameter = "protocol";

std::uint32_t hash_token(const ouch::WireToken& text) {
  return static_cast<std::uint32_t>(hash_bytes(to_bytes({text.data(), text.size()})));
}

}  // namespace

SessionConfig make_client_config(const std::string& username, OuchVersion version, const VenueLimits& limits,
                                 Timestamp start_time) {
  SessionConfig config{.strategy = {.name = username,
                                    .build = kOutsideClientBuild,
                                    .symbols = {.is_all = true},
                                    .start_time = start_time},
                       .limits = limits,
                       .clock = ClockMode::kWall};
  if (version != OuchVersion::kVersion4)
    config.strategy.parameters.push_back({kProtocolParameter, std::string(get_codec(version).protocol)});
  return config;
}

OuchVersion get_ouch_version(const SessionConfig& config) {
  const Parameter version_5{kProtocolParameter, std::string(get_codec(OuchVersion::kVersion5).protocol)};
  return is_outside_client(config) && std::ranges::count(config.strategy.parameters, version_5) > 0
             ? OuchVersion::kVersion5
             : OuchVersion::kVersion4;
}

Token ClientTokens::decode_new_token(const ouch::WireToken& token) {
  last_new_text_ = token;
  if (version_ == OuchVersion::kVersion5) {
    const auto [number, index] = ouch5::parse_token(token);
    if (number < highest_numbers_[index]) return kInvalidToken;
  }
  return decode_existing_token(token) == kInvalidToken ? records_.size() + 1 : kInvalidToken;
}

Token ClientTokens::decode_existing_token(const ouch::WireToken& token) const {
  const Probe probe{hash_token(token), token, *this};
  const auto& shard = shards_[probe.hash % kShardCount];
  const auto slot = shard.find(probe);
  return slot == shard.end() ? kInvalidToken : slot->token;
}

ouch::Attribution ClientTokens::get_attribution(Token token) const {
  const Record record = get_record(token);
  return {record.token.firm, record.token.capacity, record.label.text};
}

void ClientTokens::consume_token(const OrderMessage& order, ByteSpan message) {
  const ouch::Attribution own = get_codec(version_).parse_attribution(message);
  const ouch::Attribution chain = order.action == OrderAction::kEnter ? own : get_attribution(order.existing_token);
  add_token(order, {last_new_text_, chain.firm, chain.capacity}, {own.label});
}

void ClientTokens::add_token(const OrderMessage& order, const ClientToken& token, const ClientOrderLabel& label) {
  LOMOND_CHECK(order.token == records_.size() + 1, "token={} follows token {}", order.token, records_.size());
  Record record = order.action == OrderAction::kEnter
                      ? Record{order.token, order.symbol, order.side == 'B' ? Side::kBuy : Side::kSell}
                      : get_record(order.existing_token);
  record.token = token;
  record.label = label;
  if (version_ == OuchVersion::kVersion5) {
    const auto [number, index] = ouch5::parse_token(token.text);
    highest_numbers_[index] = number;
  }
  records_.append_element(record);
  const Slot slot{hash_token(token.text), static_cast<std::uint32_t>(order.token)};
  if (order.token <= kMaxIndexedToken) shards_[slot.hash % kShardCount].insert(slot);
}

void ClientTokens::recover_entry(const SessionEntry& entry) {
  if (const auto* token = std::get_if<ClientToken>(&entry)) {
    recovered_token_ = *token;
  } else if (const auto* label = std::get_if<ClientOrderLabel>(&entry)) {
    recovered_label_ = *label;
  } else if (const auto* output = std::get_if<Output>(&entry)) {
    const OrderMessage& order = std::get<OrderOutput>(output->command).message;
    if (order.has_new_token())
      add_token(order, recovered_token_, std::exchange(recovered_label_, {ouch::Attribution().label}));
  }
}

void ClientTokens::release_token(Token token) {
  const Slot slot{hash_token(encode_token(token)), static_cast<std::uint32_t>(token)};
  if (token <= kMaxIndexedToken) shards_[slot.hash % kShardCount].erase(slot);
}

}  // namespace lomond
