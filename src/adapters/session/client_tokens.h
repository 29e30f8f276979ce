// Numbers an outside client's text tokens in arrival order, and detects their reuse.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "io/spill_log.h"
#include "protocol/ouch_codec.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

// StrategyConfig::build of an outside client's session. Its stream records neither the client's code nor its feed.
inline constexpr const char* kOutsideClientBuild = "outside client";

inline bool is_outside_client(const SessionConfig& config) { return config.strategy.build == kOutsideClientBuild; }

// Returns the configuration of an outside client's session on the wall clock.
SessionConfig make_client_config(const std::string& username, OuchVersion version, const VenueLimits& limits,
                                 Timestamp start_time);
OuchVersion get_ouch_version(const SessionConfig& config);

class ClientTokens final : public ouch::TokenMap {
 public:
  // The number of a new token that is already used, and of an existing token that is unknown.
  static constexpr Token kInvalidToken = 0;
  // Later tokens can be encoded but not decoded, which bounds memory.
  static constexpr Token kMaxIndexedToken = 1 << 24;

  struct Record {
    ClientOrderId client_order_id = 0;  // The number of the Enter Order's token.
    Symbol symbol;
    Side side = Side::kBuy;
    ClientToken token;
    ClientOrderLabel label;
  };

  ClientTokens(Path spill_directory, OuchVersion version) : version_(version), records_(std::move(spill_directory)) {}

  OuchVersion get_version() const { return version_; }
  // OUCH 5.0: the least UserRefNum of this index that is above all consumed ones.
  std::uint32_t get_next_number(std::uint8_t index) const { return highest_numbers_[index] + 1; }

  Token decode_new_token(const ouch::WireToken& token) override;
  Token decode_existing_token(const ouch::WireToken& token) const override;
  ouch::WireToken encode_token(Token token) const override { return get_record(token).token.text; }
  ouch::Attribution get_attribution(Token token) const override;

  // Returns the number under which that message's new token is already used, or kInvalidToken.
  Token find_earlier_use() const { return decode_existing_token(last_new_text_); }
  // Consumes the token of the Enter or Replace that was parsed last, from `message`.
  void consume_token(const OrderMessage& order, ByteSpan message);
  // Adds the tokens of a stream's entries, which must come in order.
  void recover_entry(const SessionEntry& entry);
  // Lets the client use the token's text again, under a new number.
  void release_token(Token token);
  Record get_record(Token token) const { return records_.read_element(token - 1); }

 private:
  // The index holds 8 bytes per token. A lookup reads the text only if the hashes are equal.
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t token = 0;
  };
  struct Probe {
    std::uint32_t hash = 0;
    const ouch::WireToken& text;
    const ClientTokens& tokens;
  };
  struct SlotHash {
    using is_transparent = void;
    std::size_t operator()(const auto& key) const { return key.hash; }
  };
  struct SlotEqual {
    using is_transparent = void;
    bool operator()(Slot left, Slot right) const { return left.token == right.token; }
    bool operator()(const Probe& probe, Slot slot) const {
      return probe.hash == slot.hash && probe.text == probe.tokens.encode_token(slot.token);
    }
  };

  // Shards shorten the pause of a rehash.
  static constexpr std::size_t kShardCount = 256;

  void add_token(const OrderMessage& order, const ClientToken& token, const ClientOrderLabel& label);

  OuchVersion version_;
  SpillLog<Record> records_;
  std::array<boost::unordered_flat_set<Slot, SlotHash, SlotEqual>, kShardCount> shards_;
  ouch::WireToken last_new_text_{};
  ClientToken recovered_token_;
  ClientOrderLabel recovered_label_{ouch::Attribution().label};
  std::array<std::uint32_t, 256> highest_numbers_{};  // OUCH 5.0: by UserRefIdx.
};

}  // namespace lomond
