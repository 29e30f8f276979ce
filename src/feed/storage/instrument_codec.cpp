// An encoding is the symbol of the instrument's adds, and then a few numbers for each message: its MessageKind, its
// key, and its fields as differences from earlier messages.
#include "feed/storage/instrument_codec.h"

#include <memory>
#include <utility>

#include "base/error.h"
#include "feed/storage/bit_stream.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

// Only the bit-packed encoding has kOrdinal, which precedes the kind of a message whose key has one.
enum class MessageKind : std::uint8_t { kBuy, kSell, kDelete, kReplace, kCancel, kExecution, kOther, kOrdinal };

constexpr int kOrdinalBitCount = 16;
constexpr std::size_t kBodyOffset = wire::kLengthPrefixSize + itch::kHeaderSize;
// Most prices are whole cents, and most share counts round lots.
constexpr std::int64_t kCommonFactor = 100;
// More than the numbers of one message, and the whole word that is loaded or stored for the last.
constexpr std::size_t kCodecPadding = 96 + kBitStreamPadding;
// The orders of the exponential Golomb codes.
constexpr int kAgeOrder = 1;
constexpr int kPriceOrder = 1;
constexpr int kOddLotOrder = 5;

// Returns kCommonFactor for 1, and 1 for 0, without a branch.
constexpr std::uint64_t get_factor(std::uint64_t is_multiple) { return 1 + is_multiple * (kCommonFactor - 1); }

struct MessageHeader {
  MessageKind kind;
  TapeKey key;
};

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

// The fields of the bit-packed encoding. Most orders that a message changes were added shortly before, so it names them
// by their *age*: the number of adds since then.
class PackedFieldWriter {
 public:
  PackedFieldWriter(std::uint8_t* output, std::uint64_t* added_references)
      : bits_(output), added_references_(added_references) {}

  // The first three kinds take two bits, kReplace three, and the others five.
  void write_header(MessageKind kind, TapeKey key) {
    const auto write_kind = [this](MessageKind written_kind) {
      const auto number = static_cast<unsigned>(written_kind);
      if (written_kind <= MessageKind::kReplace) return bits_.write_bits(number, 2 + static_cast<int>(number == 3));
      bits_.write_bits(number % 4 << 3 | 7, 5);
    };
    const auto ordinal = static_cast<std::uint16_t>(key);
    if (ordinal != 0) {
      write_kind(MessageKind::kOrdinal);
      bits_.write_golomb(ordinal - 1, 0);
    }
    write_kind(kind);
    const TapeKey time_key = key - ordinal;
    bits_.write_sized((time_key - std::exchange(last_.time_key, time_key)) >> kOrdinalBitCount);
  }

  void write_new_reference(std::uint64_t reference) {
    bits_.write_sized(reference - std::exchange(last_.reference, reference));
    added_references_[added_count_++] = reference;
  }

  void write_known_reference(std::uint64_t reference) {
    const std::size_t index = find_added_index(reference);
    bits_.write_bits(index < added_count_ ? 0 : 1, 1);
    if (index < added_count_) return bits_.write_golomb(added_count_ - 1 - index, kAgeOrder);
    bits_.write_sized(last_.reference - reference);
  }

  void write_shares(std::uint32_t shares) {
    const bool is_multiple = shares % kCommonFactor == 0 && shares != 0;
    bits_.write_bits(is_multiple ? 1 : 0, 1);
    bits_.write_golomb(is_multiple ? shares / kCommonFactor - 1 : shares, is_multiple ? 0 : kOddLotOrder);
  }

  void write_price(std::uint32_t price) {
    const std::int64_t change = std::int64_t{price} - std::exchange(last_.price, price);
    const bool is_multiple = change % kCommonFactor == 0;
    bits_.write_bits(is_multiple ? 1 : 0, 1);
    bits_.write_golomb(encode_zigzag(is_multiple ? change / kCommonFactor : change), kPriceOrder);
  }

  void write_match_number(std::uint64_t number) {
    bits_.write_sized(encode_zigzag(number - std::exchange(last_.match_number, number)));
  }

  void write_other_message(char type, ByteSpan body, ByteSpan previous_body) {
    bits_.write_bits(static_cast<std::uint8_t>(type), 8);
    if (itch::get_expected_length(type) == 0) bits_.write_sized(body.size());
    bits_ = BitWriter(write_changed_bytes(get_end(), body, previous_body));
  }

  std::uint8_t* get_end() const { return bits_.finish_byte(); }

 private:
  // Returns added_count_ if it does not find the reference. Added references normally ascend.
  std::size_t find_added_index(std::uint64_t reference) const {
    constexpr std::size_t kRecentCount = 16;
    const bool is_recent = added_count_ > kRecentCount && added_references_[added_count_ - kRecentCount] <= reference;
    std::size_t size = is_recent ? kRecentCount : added_count_;
    std::size_t index = added_count_ - size;
    // Without branches, because each comparison is unpredictable.
    for (; size > 1; size -= size / 2)
      index += size / 2 * static_cast<std::size_t>(added_references_[index + size / 2] <= reference);
    return size == 1 && added_references_[index] == reference ? index : added_count_;
  }

  BitWriter bits_;
  Prediction last_;
  std::uint64_t* added_references_;
  std::size_t added_count_ = 0;
};

class PackedFieldReader {
 public:
  PackedFieldReader(const std::uint8_t* input, std::uint64_t* added_references)
      : bits_(input), added_references_(added_references) {}

  MessageHeader read_header() {
    MessageKind kind = read_kind();
    TapeKey ordinal = 0;
    if (kind == MessageKind::kOrdinal) [[unlikely]] {
      ordinal = bits_.read_golomb(0) + 1;
      kind = read_kind();
    }
    return {kind, (last_.time_key += bits_.read_sized() << kOrdinalBitCount) + ordinal};
  }

  std::uint64_t read_new_reference() {
    bits_.load_word();
    return added_references_[added_count_++] = last_.reference += bits_.read_sized();
  }

  std::uint64_t read_known_reference() {
    if (read_flag() != 0) return last_.reference - bits_.read_sized();
    const std::uint64_t age = bits_.read_golomb(kAgeOrder);
    // The section's hash shows the damage.
    return age < added_count_ ? added_references_[added_count_ - 1 - age] : 0;
  }

  std::uint32_t read_shares() {
    const std::uint64_t is_multiple = read_flag();
    const std::uint64_t code = bits_.read_golomb(is_multiple != 0 ? 0 : kOddLotOrder);
    return static_cast<std::uint32_t>((code + is_multiple) * get_factor(is_multiple));
  }

  std::uint32_t read_price() {
    const std::uint64_t factor = get_factor(read_flag());
    return last_.price += static_cast<std::uint32_t>(decode_zigzag(bits_.read_golomb(kPriceOrder)) * factor);
  }

  std::uint64_t read_match_number() {
    bits_.load_word();
    return last_.match_number += decode_zigzag(bits_.read_sized());
  }

  char read_type() {
    bits_.load_word();
    return static_cast<char>(bits_.read_bits(8));
  }

  std::uint64_t read_body_size() { return bits_.read_sized(); }
  const std::uint8_t* get_position() const { return bits_.finish_byte(); }
  void set_position(const std::uint8_t* input) { bits_ = BitReader(input); }

 private:
  // Each of these loads the number that follows too.
  std::uint64_t read_flag() {
    bits_.load_word();
    return bits_.read_bits(1);
  }

  MessageKind read_kind() {
    bits_.load_word();
    const std::uint64_t number = bits_.read_bits(2);
    return static_cast<MessageKind>(number < 3 || bits_.read_bits(1) == 0 ? number : 4 + bits_.read_bits(2));
  }

  BitReader bits_;
  Prediction last_;
  std::uint64_t* added_references_;
  std::size_t added_count_ = 0;
};

// The fields of the byte-aligned encoding.
class AlignedFieldReader {
 public:
  explicit AlignedFieldReader(const std::uint8_t* input) : input_(input) {}

  // The first number has the time delta, whether an ordinal follows, and the kind.
  MessageHeader read_header() {
    constexpr int kKindBitCount = 3;
    const std::uint64_t header = read_number();
    last_.time_key += header >> (kKindBitCount + 1) << kOrdinalBitCount;
    return {static_cast<MessageKind>(get_low_bits(header, kKindBitCount)),
            last_.time_key + ((header >> kKindBitCount & 1) != 0 ? read_number() : 0)};
  }

  std::uint64_t read_new_reference() {
    const std::uint64_t reference = last_.reference + decode_zigzag(read_number());
    last_.reference = std::max(last_.reference, reference);
    return reference;
  }

  std::uint64_t read_known_reference() { return read_new_reference(); }

  // The lowest bit says whether the value was divided by kCommonFactor.
  std::uint32_t read_shares() {
    const std::uint64_t code = read_number();
    return static_cast<std::uint32_t>(decode_zigzag(code >> 1) * get_factor(code & 1));
  }

  std::uint32_t read_price() { return last_.price += read_shares(); }
  std::uint64_t read_match_number() { return last_.match_number += decode_zigzag(read_number()); }
  char read_type() { return static_cast<char>(*input_++); }
  std::uint64_t read_body_size() { return read_number(); }
  const std::uint8_t* get_position() const { return input_; }
  void set_position(const std::uint8_t* input) { input_ = input; }

 private:
  // A number of n bytes starts with n - 1 zero bits and a one bit. A zero byte precedes a number of over 56 bits.
  std::uint64_t read_number() {
    std::uint64_t word = 0;
    if (*input_ == 0) [[unlikely]] {
      std::memcpy(&word, std::exchange(input_, input_ + 1 + sizeof(word)) + 1, sizeof(word));
      return word;
    }
    std::memcpy(&word, input_, sizeof(word));
    const int size = std::countr_zero(word) + 1;
    input_ += size;
    return word << (64 - 8 * size) >> (64 - 7 * size);
  }

  const std::uint8_t* input_;
  Prediction last_;
};

// Has room for the new references of `size` bytes of messages, and for one of a message that does not fit.
std::unique_ptr<std::uint64_t[]> allocate_references(std::size_t size) {
  return std::make_unique_for_overwrite<std::uint64_t[]>(size / itch::get_expected_length(itch::kOrderReplace) + 1);
}

[[noreturn, gnu::noinline]] void throw_size_error(Locate locate, std::size_t size) {
  throw Error("the stored messages of stock locate {} do not have {} bytes", locate, size);
}

template <typename FieldReader>
[[gnu::flatten]] std::uint32_t decode_messages(FieldReader fields, const std::uint8_t* input_end, Symbol symbol,
                                               Locate locate, std::span<std::uint8_t> messages) {
  std::span<std::uint8_t> output = messages;
  PreviousBodies previous_bodies;
  std::uint32_t message_count = 0;
  for (; !output.empty() && fields.get_position() <= input_end; ++message_count) {
    const MessageHeader header = fields.read_header();
    const auto add_message = [&](char type, std::size_t body_size) {
      if (kBodyOffset + body_size > output.size()) throw_size_error(locate, messages.size());
      wire::store_fields(output.data(), static_cast<std::uint16_t>(itch::kHeaderSize + body_size), type, locate,
                         itch::encode_key(header.key));
      return std::exchange(output, output.subspan(kBodyOffset + body_size)).subspan(kBodyOffset, body_size);
    };
    const auto add_fields = [&](char type, auto... values) {
      wire::store_fields(add_message(type, (sizeof(values) + ...)).data(), values...);
    };
    if (header.kind == MessageKind::kDelete) {
      add_fields(itch::kOrderDelete, fields.read_known_reference());
    } else if (header.kind <= MessageKind::kSell) {
      const std::uint64_t reference = fields.read_new_reference();
      const std::uint32_t shares = fields.read_shares();
      add_fields(itch::kAddOrder, reference, "BS"[static_cast<int>(header.kind)], shares, symbol, fields.read_price());
    } else if (header.kind == MessageKind::kReplace) {
      const std::uint64_t old_reference = fields.read_known_reference();
      const std::uint64_t new_reference = fields.read_new_reference();
      const std::uint32_t shares = fields.read_shares();
      add_fields(itch::kOrderReplace, old_reference, new_reference, shares, fields.read_price());
    } else if (header.kind == MessageKind::kCancel) {
      const std::uint64_t reference = fields.read_known_reference();
      add_fields(itch::kOrderCancel, reference, fields.read_shares());
    } else if (header.kind == MessageKind::kExecution) {
      const std::uint64_t reference = fields.read_known_reference();
      const std::uint32_t shares = fields.read_shares();
      add_fields(itch::kOrderExecuted, reference, shares, fields.read_match_number());
    } else {
      const char type = fields.read_type();
      const std::size_t length = itch::get_expected_length(type);
      const std::span<std::uint8_t> body = add_message(
          type, length == 0 ? static_cast<std::uint16_t>(fields.read_body_size()) : length - itch::kHeaderSize);
      fields.set_position(
          read_changed_bytes(fields.get_position(), input_end, body, previous_bodies.exchange_body(type, body)));
    }
  }
  if (fields.get_position() != input_end || !output.empty()) throw_size_error(locate, messages.size());
  return message_count;
}

}  // namespace

[[gnu::flatten]] Bytes encode_instrument_messages(ByteSpan messages) {
  const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(2 * messages.size() + kCodecPadding);
  const auto added_references = allocate_references(messages.size());
  const Symbol symbol = find_added_symbol(messages);
  wire::store_fields(buffer.get(), symbol);
  PackedFieldWriter fields(&buffer[sizeof(symbol)], added_references.get());
  PreviousBodies previous_bodies;
  for (const itch::MessageView message : itch::MessageRange(messages)) {
    const char type = message.get_type();
    if (type == itch::kOrderDelete) {
      fields.write_header(MessageKind::kDelete, message.get_key());
      fields.write_known_reference(message.get_order_reference());
    } else if (type == itch::kAddOrder && message.get_symbol() == symbol &&
               message.get_side_code() == "BS"[message.get_side_code() != 'B']) {
      fields.write_header(static_cast<MessageKind>(message.get_side_code() != 'B'), message.get_key());
      fields.write_new_reference(message.get_order_reference());
      fields.write_shares(message.get_shares());
      fields.write_price(message.get_price());
    } else if (type == itch::kOrderReplace) {
      fields.write_header(MessageKind::kReplace, message.get_key());
      fields.write_known_reference(message.get_order_reference());
      fields.write_new_reference(message.get_new_order_reference());
      fields.write_shares(message.get_shares());
      fields.write_price(message.get_price());
    } else if (type == itch::kOrderCancel || type == itch::kOrderExecuted) {
      fields.write_header(type == itch::kOrderCancel ? MessageKind::kCancel : MessageKind::kExecution,
                          message.get_key());
      fields.write_known_reference(message.get_order_reference());
      fields.write_shares(message.get_shares());
      if (type == itch::kOrderExecuted) fields.write_match_number(message.get_match_number());
    } else {
      fields.write_header(MessageKind::kOther, message.get_key());
      const ByteSpan body = message.get_bytes().subspan(itch::kHeaderSize);
      fields.write_other_message(type, body, previous_bodies.exchange_body(type, body));
    }
  }
  return {buffer.get(), fields.get_end()};
}

std::uint32_t decode_instrument_messages(ByteSpan encoding, Locate locate, std::span<std::uint8_t> messages,
                                         InstrumentEncoding kind) {
  // The padding lets the loop check the end of the input once per message.
  Bytes buffer(encoding.size() + kCodecPadding);
  std::ranges::copy(encoding, buffer.begin());
  const auto symbol = wire::load_field<Symbol>(buffer.data());
  const std::uint8_t* const input = &buffer[sizeof(symbol)];
  const std::uint8_t* const input_end = &buffer[encoding.size()];
  if (kind == InstrumentEncoding::kByteAligned)
    return decode_messages(AlignedFieldReader(input), input_end, symbol, locate, messages);
  const auto added_references = allocate_references(messages.size());
  return decode_messages(PackedFieldReader(input, added_references.get()), input_end, symbol, locate, messages);
}

}  // namespace lomond
