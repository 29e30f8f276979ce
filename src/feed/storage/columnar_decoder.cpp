#include "feed/storage/columnar_decoder.h"

#include <utility>

#include "base/compression.h"
#include "book/slice.h"
#include "feed/storage/instrument_codec.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

// A number is stored as a width byte in its column and that many bytes in the next one, so decoding has no branches.
enum Column : std::uint8_t {
  kType,
  kLocate,
  kVerbatim,
  kKeyWidth,
  kKey,
  kOldReferenceWidth,
  kOldReference,
  kNewReferenceWidth,
  kNewReference,
  kPriceWidth,
  kPrice,
  kSharesWidth,
  kShares,
  kOtherWidth,
  kOther,
  kColumnCount,
};

constexpr std::uint8_t kEscapedLocate = 255;

// The latest values of one instrument, from which the next ones are predicted.
struct Predictors {
  std::uint64_t order_reference = 0;
  std::uint64_t match_number = 0;
  std::uint64_t price = 0;
  std::uint64_t symbol = 0;
  Locate locate = 0;
};

// The locates of one partition differ in this index, except for the two highest.
std::uint8_t get_predictor_index(Locate locate) { return locate / (kPartitionCount - 1) % kEscapedLocate; }

// Decodes the fields after the header.
template <typename Coder>
[[gnu::always_inline]] inline void code_body(Coder& coder, char type, std::size_t length, Predictors& last) {
  std::size_t end_offset = itch::kHeaderSize;
  const auto code_reference = [&](std::size_t offset, bool is_new) {
    const std::uint64_t value = coder.template code_delta<std::uint64_t>(
        offset, is_new ? kNewReferenceWidth : kOldReferenceWidth, last.order_reference);
    if (is_new) last.order_reference = value;
  };
  const auto code_shares = [&](std::size_t offset) {
    coder.template code_delta<std::uint32_t>(offset, kSharesWidth, 100);
  };
  const auto code_price = [&](std::size_t offset) {
    last.price = coder.template code_delta<std::uint32_t>(offset, kPriceWidth, last.price);
  };
  const auto code_other = [&](std::size_t offset, std::uint64_t& predictor) {
    predictor = coder.template code_delta<std::uint64_t>(offset, kOtherWidth, predictor);
  };
  if (type == itch::kOrderDelete) {
    code_reference(11, false);
    end_offset = 19;
  } else if (type == itch::kAddOrder || type == itch::kAttributedAddOrder) {
    code_reference(11, true);
    coder.code_bytes(19, 1, kType);
    code_shares(20);
    code_other(24, last.symbol);
    code_price(32);
    end_offset = 36;
  } else if (type == itch::kOrderReplace) {
    code_reference(11, false);
    code_reference(19, true);
    code_shares(27);
    code_price(31);
    end_offset = 35;
  } else if (type == itch::kOrderCancel || type == itch::kOrderExecuted || type == itch::kOrderExecutedWithPrice) {
    code_reference(11, false);
    code_shares(19);
    if (type != itch::kOrderCancel) code_other(23, last.match_number);
    end_offset = type == itch::kOrderCancel ? 23 : 31;
  }
  if (end_offset < length) coder.code_bytes(end_offset, length - end_offset, kVerbatim);
}

using PredictorTable = std::array<Predictors, kEscapedLocate>;
using ColumnPointers = std::array<std::uint8_t*, kColumnCount>;

[[noreturn, gnu::noinline]] void throw_length_error(std::size_t length, std::size_t remaining_size) {
  throw Error("a stored message has length {} with {} bytes of its chunk left", length, remaining_size);
}

[[noreturn, gnu::noinline]] void throw_column_error(std::size_t column) {
  throw Error("column {} of a stored chunk ends before its last message", column);
}

// Checks the end of kVerbatim only.
class ColumnDecoder {
 public:
  // What one message can read from another column.
  static constexpr std::size_t kMaxBytesPerMessage = 3 * sizeof(std::uint64_t);

  ColumnDecoder(const ColumnPointers& starts, const std::uint8_t* verbatim_end, PredictorTable& predictors)
      : positions_(starts), verbatim_end_(verbatim_end), predictors_(predictors.data()) {}

  ColumnPointers get_positions() const { return positions_; }

  // Writes the next message, framed, at the start of `output` and returns its size.
  std::size_t write_message(std::span<std::uint8_t> output) {
    const auto type = static_cast<char>(*positions_[kType]++);
    std::size_t length = itch::get_expected_length(type);
    if (length == 0) length = static_cast<std::uint16_t>(read_number(kOtherWidth));
    if (length < itch::kHeaderSize || wire::kLengthPrefixSize + length > output.size()) {
      throw_length_error(length, output.size());
    }

    std::uint8_t index = *positions_[kLocate]++;
    if (index == kEscapedLocate) [[unlikely]] {
      const auto locate = static_cast<Locate>(read_number(kOtherWidth));
      index = get_predictor_index(locate);
      predictors_[index].locate = locate;
    }
    Predictors& last = predictors_[index];

    const std::uint64_t time_code = read_number(kKeyWidth);
    last_time_key_ += time_code >> 1 << 16;
    const TapeKey key = last_time_key_ + (time_code % 2 != 0 ? read_number(kOtherWidth) : 0);

    wire::store_fields(output.data(), static_cast<std::uint16_t>(length), type, last.locate, itch::encode_key(key));
    message_ = output.data() + wire::kLengthPrefixSize;
    code_body(*this, type, length, last);
    return wire::kLengthPrefixSize + length;
  }

  template <typename Field>
  std::uint64_t code_delta(std::size_t offset, Column column, std::uint64_t prediction) {
    const std::uint64_t value = prediction + decode_zigzag(read_number(column));
    wire::store_fields(message_ + offset, static_cast<Field>(value));
    return value;
  }

  void code_bytes(std::size_t offset, std::size_t size, Column column) {
    if (column == kVerbatim && std::cmp_less(verbatim_end_ - positions_[column], size)) throw_column_error(column);
    std::memcpy(message_ + offset, std::exchange(positions_[column], positions_[column] + size), size);
  }

 private:
  std::uint64_t read_number(Column width_column) {
    static constexpr std::uint64_t kMasksByWidth[] = {
        0, 0xFF, 0xFFFF, 0xFF'FFFF, 0xFFFF'FFFF, 0xFF'FFFF'FFFF, 0xFFFF'FFFF'FFFF, 0xFF'FFFF'FFFF'FFFF, UINT64_MAX};
    const std::size_t width = std::min<std::size_t>(*positions_[width_column]++, sizeof(std::uint64_t));
    std::uint64_t value = 0;
    std::memcpy(&value, positions_[width_column + 1], sizeof(value));
    positions_[width_column + 1] += width;
    return value & kMasksByWidth[width];
  }

  ColumnPointers positions_;
  const std::uint8_t* verbatim_end_;
  Predictors* predictors_;
  TapeKey last_time_key_ = 0;
  std::uint8_t* message_ = nullptr;
};

// The ends of the columns are checked once per batch, and padding after the last column absorbs the excess.
constexpr std::size_t kMessagesPerBatch = 128;

// Returns what remains of `output`.
[[gnu::flatten]] std::span<std::uint8_t> decode_batch(ColumnDecoder& decoder, std::span<std::uint8_t> output) {
  ColumnDecoder local_decoder = decoder;
  for (std::size_t index = 0; index < kMessagesPerBatch && !output.empty(); ++index) {
    output = output.subspan(local_decoder.write_message(output));
  }
  decoder = local_decoder;
  return output;
}

}  // namespace

Bytes decode_columnar_chunk(Decoder& record) {
  const auto chunk_size = record.read<std::size_t>();
  if (chunk_size > kMaxChunkSize) throw Error("a stored chunk has size {}", chunk_size);
  constexpr std::size_t kPaddingSize = kMessagesPerBatch * ColumnDecoder::kMaxBytesPerMessage;
  Bytes buffer, content;
  buffer.reserve(2 * record.get_remainder().size() + kPaddingSize);
  std::array<std::size_t, kColumnCount + 1> offsets{};
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const bool is_compressed = record.read<bool>();
    const auto bytes = record.read<ByteSpan>();
    if (is_compressed) decompress_bytes(bytes, kMaxChunkSize, content);
    append_bytes(buffer, is_compressed ? content : bytes);
    offsets[column + 1] = buffer.size();
  }
  buffer.resize(buffer.size() + kPaddingSize);
  ColumnPointers starts;
  for (std::size_t column = 0; column < kColumnCount; ++column) starts[column] = &buffer[offsets[column]];

  PredictorTable predictors;
  ColumnDecoder decoder(starts, &buffer[offsets[kVerbatim + 1]], predictors);
  Bytes chunk(chunk_size);
  for (std::span<std::uint8_t> output = chunk; !output.empty();) {
    output = decode_batch(decoder, output);
    const ColumnPointers positions = decoder.get_positions();
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      if (positions[column] > &buffer[offsets[column + 1]]) throw_column_error(column);
    }
  }
  return chunk;
}

}  // namespace lomond
