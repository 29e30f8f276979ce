// The encoding is the symbol of the instrument's adds, and then a few numbers for each message. The first of them has
// the message's time delta, whether an ordinal follows, and its MessageKind.
#include "feed/storage/instrument_codec.h"

#include <memory>
#include <utility>

#include "base/error.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

enum class MessageKind : std::uint8_t { kBuy, kSell, kDelete, kReplace, kCancel, kExecution, kOther };

constexpr int kKindBitCount = 3;
constexpr std::uint64_t kOrdinalFlag = 1 << kKindBitCount;
constexpr int kOrdinalBitCount = 16;
constexpr std::size_t kBodyOffset = wire::kLengthPrefixSize + itch::kHeaderSize;
// Most prices are whole cents, and most share counts round lots.
constexpr std::int64_t kCommonFactor = 100;
// More than the numbers of one message, and the whole word that is loaded or stored for the last.
constexpr std::size_t kCodecPadding = 80;

// The values from which the next message is predicted.
struct Prediction {
  TapeKey time_key = 0;  // Without its ordinal.
  std::uint64_t reference = 0;
  std::uint64_t match_number = 0;
  std::uint32_t price = 0;
};

// The body of the last kOther message of each type, with which the next one shares most bytes.
class PreviousBodies {
 public:
  // Returns an empty span if the previous body has another size.
  ByteSpan exchange_body(char type, ByteSpan body) {
    const ByteSpan previous = std::exchange(bodies_[static_cast<std::uint8_t>(type) % bodies_.size()], body);
    return previous.size() == body.size() ? previous : ByteSpan();
  }

 private:
  std::array<ByteSpan, 32> bodies_;
};

// A number of n bytes starts with n - 1 zero bits and a one bit, so its size takes no loop. A zero byte precedes a
// number of over 56 bits.
[[gnu::always_inline]] inline void write_number(std::uint8_t*& output, std::uint64_t value) {
  std::size_t size = (std::bit_width(value | 1) + 6) / 7;
  if (size <= sizeof(value)) [[likely]] {
    value = (value << 1 | 1) << (size - 1);
  } else {
    *output++ = 0;
    size = sizeof(value);
  }
  std::memcpy(std::exchange(output, output + size), &value, sizeof(value));
}

[[gnu::always_inline]] inline std::uint64_t read_number(const std::uint8_t*& input) {
  std::uint64_t word = 0;
  if (*input == 0) [[unlikely]] {
    std::memcpy(&word, std::exchange(input, input + 1 + sizeof(word)) + 1, sizeof(word));
    return word;
  }
  std::memcpy(&word, input, sizeof(word));
  const int size = std::countr_zero(word) + 1;
  input += size;
  return word << (64 - 8 * size) >> (64 - 7 * size);
}

// The lowest bit says whether `value` was divided by kCommonFactor. Both directions avoid a branch on it.
[[gnu::always_inline]] inline std::uint64_t encode_multiple(std::int64_t value) {
  const std::int64_t quotient = value / kCommonFactor;
  const std::int64_t is_multiple = quotient * kCommonFactor == value;
  return encode_zigzag(value + ((quotient - value) & -is_multiple)) << 1 | is_multiple;
}

[[gnu::always_inline]] inline std::uint32_t decode_multiple(std::uint64_t code) {
  return static_cast<std::uint32_t>(decode_zigzag(code >> 1) * (1 + (code & 1) * (kCommonFactor - 1)));
}

Symbol find_added_symbol(ByteSpan messages) {
  for (const itch::MessageView message : itch::MessageRange(messages)) {
    if (message.get_type() == itch::kAddOrder) return message.get_symbol();
  }
  return {};
}

// Each group of eight bytes is a mask, and then those bytes that differ from `previous`, or from 0 if it is empty.
[[gnu::noinline]] std::uint8_t* write_changed_bytes(std::uint8_t* output, ByteSpan body, ByteSpan previous) {
  std::uint8_t* mask = nullptr;
  for (std::size_t index = 0; index < body.size(); ++index) {
    if (index % 8 == 0) *(mask = output++) = 0;
    const bool has_changed = body[index] != (previous.empty() ? 0 : previous[index]);
    *mask |= static_cast<std::uint8_t>(static_cast<int>(has_changed) << index % 8);
    *std::exchange(output, output + has_changed) = body[index];
  }
  return output;
}

// Stops early if it passes input_end.
[[gnu::noinline]] const std::uint8_t* read_changed_bytes(const std::uint8_t* input, const std::uint8_t* input_end,
                                                         std::span<std::uint8_t> body, ByteSpan previous) {
  unsigned mask = 0;
  for (std::size_t index = 0; index < body.size() && input <= input_end; ++index, mask >>= 1) {
    if (index % 8 == 0) mask = *input++;
    const std::uint8_t unchanged_byte = previous.empty() ? 0 : previous[index];
    body[index] = (mask & 1) != 0 ? *input : unchanged_byte;
    input += mask & 1;
  }
  return input;
}

[[noreturn, gnu::noinline]] void throw_size_error(Locate locate, std::size_t size) {
  throw Error("the stored messages of stock locate {} do not have {} bytes", locate, size);
}

}  // namespace

[[gnu::flatten]] Bytes encode_instrument_messages(ByteSpan messages) {
  const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(2 * messages.size() + kCodecPadding);
  const Symbol symbol = find_added_symbol(messages);
  wire::store_fields(buffer.get(), symbol);
  std::uint8_t* output = &buffer[sizeof(symbol)];
  Prediction last;
  PreviousBodies previous_bodies;
  const auto write_reference = [&](std::uint64_t reference) {
    write_number(output, encode_zigzag(reference - last.reference));
    last.reference = std::max(last.reference, reference);
  };
  const auto write_shares = [&](itch::MessageView message) {
    write_number(output, encode_multiple(message.get_shares()));
  };
  const auto write_price = [&](itch::MessageView message) {
    const std::int64_t price = message.get_price();
    write_number(output, encode_multiple(price - std::exchange(last.price, price)));
  };
  for (const itch::MessageView message : itch::MessageRange(messages)) {
    const auto ordinal = static_cast<std::uint16_t>(message.get_key());
    const TapeKey time_key = message.get_key() - ordinal;
    const std::uint64_t time_delta = (time_key - std::exchange(last.time_key, time_key)) >> kOrdinalBitCount;
    const auto write_header = [&](MessageKind kind) {
      write_number(output, (time_delta << 1 | (ordinal != 0)) << kKindBitCount | static_cast<std::uint64_t>(kind));
      if (ordinal != 0) write_number(output, ordinal);
    };
    const char type = message.get_type();
    if (type == itch::kOrderDelete) {
      write_header(MessageKind::kDelete);
      write_reference(message.get_order_reference());
    } else if (type == itch::kAddOrder && message.get_symbol() == symbol &&
               message.get_side_code() == "BS"[message.get_side_code() != 'B']) {
      write_header(static_cast<MessageKind>(message.get_side_code() != 'B'));
      write_reference(message.get_order_reference());
      write_shares(message);
      write_price(message);
    } else if (type == itch::kOrderReplace) {
      write_header(MessageKind::kReplace);
      write_reference(message.get_order_reference());
      write_reference(message.get_new_order_reference());
      write_shares(message);
      write_price(message);
    } else if (type == itch::kOrderCancel || type == itch::kOrderExecuted) {
      write_header(type == itch::kOrderCancel ? MessageKind::kCancel : MessageKind::kExecution);
      write_reference(message.get_order_reference());
      write_shares(message);
      if (type == itch::kOrderCancel) continue;
      const std::uint64_t match_number = message.get_match_number();
      write_number(output, encode_zigzag(match_number - std::exchange(last.match_number, match_number)));
    } else {
      write_header(MessageKind::kOther);
      *output++ = type;
      const ByteSpan body = message.get_bytes().subspan(itch::kHeaderSize);
      if (itch::get_expected_length(type) == 0) write_number(output, body.size());
      output = write_changed_bytes(output, body, previous_bodies.exchange_body(type, body));
    }
  }
  return {buffer.get(), output};
}

[[gnu::flatten]] std::uint32_t decode_instrument_messages(ByteSpan encoding, Locate locate,
                                                          std::span<std::uint8_t> messages) {
  // The padding lets the loop check the end of the input once per message.
  Bytes buffer(encoding.size() + kCodecPadding);
  std::ranges::copy(encoding, buffer.begin());
  const auto symbol = wire::load_field<Symbol>(buffer.data());
  const std::uint8_t* input = &buffer[sizeof(symbol)];
  const std::uint8_t* const input_end = &buffer[encoding.size()];
  std::span<std::uint8_t> output = messages;
  Prediction last;
  PreviousBodies previous_bodies;
  const auto read_reference = [&] {
    const std::uint64_t reference = last.reference + decode_zigzag(read_number(input));
    last.reference = std::max(last.reference, reference);
    return reference;
  };
  const auto read_shares = [&] { return decode_multiple(read_number(input)); };
  const auto read_price = [&] { return last.price += decode_multiple(read_number(input)); };
  std::uint32_t message_count = 0;
  for (; input < input_end; ++message_count) {
    const std::uint64_t header = read_number(input);
    last.time_key += header >> (kKindBitCount + 1) << kOrdinalBitCount;
    const TapeKey key = last.time_key + ((header & kOrdinalFlag) != 0 ? read_number(input) : 0);
    const auto add_message = [&](char type, std::size_t body_size) {
      if (kBodyOffset + body_size > output.size()) throw_size_error(locate, messages.size());
      wire::store_fields(output.data(), static_cast<std::uint16_t>(itch::kHeaderSize + body_size), type, locate,
                         itch::encode_key(key));
      return std::exchange(output, output.subspan(kBodyOffset + body_size)).subspan(kBodyOffset, body_size);
    };
    const auto add_fields = [&](char type, auto... fields) {
      wire::store_fields(add_message(type, (sizeof(fields) + ...)).data(), fields...);
    };
    const auto kind = static_cast<MessageKind>(header % kOrdinalFlag);
    if (kind == MessageKind::kDelete) {
      add_fields(itch::kOrderDelete, read_reference());
    } else if (kind <= MessageKind::kSell) {
      const std::uint64_t reference = read_reference();
      const std::uint32_t shares = read_shares();
      add_fields(itch::kAddOrder, reference, "BS"[static_cast<int>(kind)], shares, symbol, read_price());
    } else if (kind == MessageKind::kReplace) {
      const std::uint64_t old_reference = read_reference();
      const std::uint64_t new_reference = read_reference();
      const std::uint32_t shares = read_shares();
      add_fields(itch::kOrderReplace, old_reference, new_reference, shares, read_price());
    } else if (kind == MessageKind::kCancel) {
      const std::uint64_t reference = read_reference();
      add_fields(itch::kOrderCancel, reference, read_shares());
    } else if (kind == MessageKind::kExecution) {
      const std::uint64_t reference = read_reference();
      const std::uint32_t shares = read_shares();
      add_fields(itch::kOrderExecuted, reference, shares, last.match_number += decode_zigzag(read_number(input)));
    } else {
      const auto type = static_cast<char>(*input++);
      const std::size_t length = itch::get_expected_length(type);
      const std::span<std::uint8_t> body =
          add_message(type, length == 0 ? static_cast<std::uint16_t>(read_number(input)) : length - itch::kHeaderSize);
      input = read_changed_bytes(input, input_end, body, previous_bodies.exchange_body(type, body));
    }
  }
  if (input != input_end || !output.empty()) throw_size_error(locate, messages.size());
  return message_count;
}

}  // namespace lomond
