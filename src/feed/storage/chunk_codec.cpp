#include "feed/storage/chunk_codec.h"

#include <memory>
#include <utility>

#include "base/codec.h"
#include "base/compression.h"
#include "feed/storage/manifest.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

constexpr int kZstdLevel = 1;
// Smaller inputs gain less than a zstd frame and its tables cost.
constexpr std::size_t kMinCompressedSize = 96;
constexpr std::size_t kMaxDecodedSize = std::size_t{1} << 31;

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

// These are nearly random: compressing them would double the codec's time to save 10% of its bytes.
bool holds_number_bytes(std::size_t column) { return column > kKeyWidth && (column - kKeyWidth) % 2 != 0; }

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

std::uint64_t encode_zigzag(std::uint64_t value) { return value << 1 ^ (0 - (value >> 63)); }
std::uint64_t decode_zigzag(std::uint64_t value) { return value >> 1 ^ (0 - (value & 1)); }

// Describes the fields after the header once, for both directions.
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

// Both coders are local variables whose address never escapes, so that a store of bytes cannot alias their state.
class ColumnEncoder {
 public:
  ColumnEncoder(const ColumnPointers& starts, PredictorTable& predictors)
      : ends_(starts), predictors_(predictors.data()) {}

  ColumnPointers get_ends() const { return ends_; }

  void add_message(itch::MessageView message) {
    message_ = message.get_bytes().data();
    const char type = message.get_type();
    code_bytes(0, 1, kType);
    if (itch::get_expected_length(type) == 0) write_number(kOtherWidth, message.get_bytes().size());

    const Locate locate = message.get_stock_locate();
    Predictors& last = predictors_[get_predictor_index(locate)];
    const bool is_predicted = std::exchange(last.locate, locate) == locate;
    *ends_[kLocate]++ = is_predicted ? get_predictor_index(locate) : kEscapedLocate;
    if (!is_predicted) write_number(kOtherWidth, locate);

    // The lowest bit says whether an ordinal follows. Timestamps wrap at 48 bits.
    const TapeKey key = message.get_key();
    const auto ordinal = static_cast<std::uint16_t>(key);
    write_number(kKeyWidth, (key - std::exchange(last_time_key_, key - ordinal)) >> 16 << 1 | (ordinal != 0));
    if (ordinal != 0) write_number(kOtherWidth, ordinal);
    code_body(*this, type, message.get_bytes().size(), last);
  }

  template <typename Field>
  std::uint64_t code_delta(std::size_t offset, Column column, std::uint64_t prediction) {
    const std::uint64_t value = wire::load_field<Field>(message_ + offset);
    write_number(column, encode_zigzag(value - prediction));
    return value;
  }

  void code_bytes(std::size_t offset, std::size_t size, Column column) {
    std::memcpy(ends_[column], message_ + offset, size);
    ends_[column] += size;
  }

 private:
  void write_number(Column width_column, std::uint64_t value) {
    // std::bit_width would branch on whether `value` is 0.
    const auto width = static_cast<std::uint8_t>((std::bit_width(value | 1) + 7 - (value == 0)) / 8);
    *ends_[width_column]++ = width;
    std::memcpy(std::exchange(ends_[width_column + 1], ends_[width_column + 1] + width), &value, sizeof(value));
  }

  ColumnPointers ends_;
  Predictors* predictors_;
  TapeKey last_time_key_ = 0;
  const std::uint8_t* message_ = nullptr;
};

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

[[gnu::flatten]] ColumnPointers encode_messages(ByteSpan chunk, const ColumnPointers& starts) {
  PredictorTable predictors;
  ColumnEncoder encoder(starts, predictors);
  for (const itch::MessageView message : itch::MessageRange(chunk)) encoder.add_message(message);
  return encoder.get_ends();
}

void write_columns(ByteSpan chunk, Bytes& record) {
  // No column grows faster than the chunk, and a number overwrites up to 8 bytes after its end.
  const std::size_t capacity = chunk.size() + sizeof(std::uint64_t);
  const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(kColumnCount * capacity);
  ColumnPointers starts;
  for (std::size_t column = 0; column < kColumnCount; ++column) starts[column] = &buffer[column * capacity];
  const ColumnPointers ends = encode_messages(chunk, starts);

  Bytes frame;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const ByteSpan bytes(starts[column], ends[column]);
    if (bytes.size() < kMinCompressedSize || holds_number_bytes(column)) {
      Encoder(record).write(false, bytes);
      continue;
    }
    frame.clear();
    if (column == kVerbatim) {
      compress_bytes(bytes, kZstdLevel, frame);
    } else {
      compress_literals(bytes, frame);
    }
    Encoder(record).write(true, frame);
  }
}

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

Bytes read_columns(Decoder& record, std::size_t chunk_size) {
  constexpr std::size_t kPaddingSize = kMessagesPerBatch * ColumnDecoder::kMaxBytesPerMessage;
  Bytes buffer, content;
  buffer.reserve(2 * record.get_remainder().size() + kPaddingSize);
  std::array<std::size_t, kColumnCount + 1> offsets{};
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const bool is_compressed = record.read<bool>();
    const auto bytes = record.read<ByteSpan>();
    if (is_compressed) decompress_bytes(bytes, kMaxDecodedSize, content);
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

}  // namespace

Bytes encode_chunk(ByteSpan chunk, ChunkCompression compression) {
  if (chunk.size() < kMinCompressedSize) compression = ChunkCompression::kNone;
  Bytes record = encode_value(kFeedFormatVersion, compression, chunk.size());
  if (compression == ChunkCompression::kNone) {
    append_bytes(record, chunk);
  } else {
    write_columns(chunk, record);
  }
  return record;
}

Bytes decode_chunk(ByteSpan record) {
  Decoder decoder(record);
  if (const auto version = decoder.read<std::uint8_t>(); version != kFeedFormatVersion) {
    throw Error("a stored chunk has format version {}; expected {}", version, kFeedFormatVersion);
  }
  const auto compression = decoder.read<ChunkCompression>();
  if (compression == ChunkCompression::kNone) return decoder.read<Bytes>();
  const auto size = decoder.read<std::size_t>();
  if (compression != ChunkCompression::kColumnar || size > kMaxDecodedSize) {
    throw Error("a stored chunk has compression {} and size {}", static_cast<int>(compression), size);
  }
  return read_columns(decoder, size);
}

}  // namespace lomond
