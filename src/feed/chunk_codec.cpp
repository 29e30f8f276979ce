#include "feed/chunk_codec.h"

#include <memory>
#include <utility>

#include "base/codec.h"
#include "base/compression.h"
#include "feed/manifest.h"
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

class ColumnEncoder {
 public:
  // No column grows faster than the chunk, and a number overwrites up to 8 bytes after its end.
  explicit ColumnEncoder(std::size_t chunk_size)
      : capacity_(chunk_size + sizeof(std::uint64_t)),
        buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kColumnCount * capacity_)) {
    for (std::size_t column = 0; column < kColumnCount; ++column) ends_[column] = &buffer_[column * capacity_];
  }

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

  void write_columns(Bytes& record) const {
    Bytes frame;
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      const ByteSpan bytes(&buffer_[column * capacity_], ends_[column]);
      const bool is_compressed = bytes.size() >= kMinCompressedSize;
      frame.clear();
      if (is_compressed) compress_bytes(bytes, kZstdLevel, frame);
      Encoder(record).write(is_compressed, is_compressed ? ByteSpan(frame) : bytes);
    }
  }

 private:
  void write_number(Column width_column, std::uint64_t value) {
    const auto width = static_cast<std::uint8_t>((std::bit_width(value) + 7) / 8);
    *ends_[width_column]++ = width;
    std::memcpy(std::exchange(ends_[width_column + 1], ends_[width_column + 1] + width), &value, sizeof(value));
  }

  std::size_t capacity_;
  std::unique_ptr<std::uint8_t[]> buffer_;
  std::array<std::uint8_t*, kColumnCount> ends_;
  std::array<Predictors, kEscapedLocate> predictors_;
  TapeKey last_time_key_ = 0;
  const std::uint8_t* message_ = nullptr;
};

class ColumnDecoder {
 public:
  explicit ColumnDecoder(Decoder& record) {
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      Bytes& bytes = columns_[column];
      if (record.read<bool>()) {
        decompress_bytes(record.read<ByteSpan>(), kMaxDecodedSize, bytes);
      } else {
        record.read_into(bytes);
      }
      // A number is loaded as 8 bytes whatever its width.
      const std::size_t size = bytes.size();
      bytes.resize(size + sizeof(std::uint64_t));
      readers_[column] = Decoder(ByteSpan(bytes).first(size));
    }
  }

  // Writes the next message, framed, at the start of `output` and returns its size.
  std::size_t write_message(std::span<std::uint8_t> output) {
    const char type = readers_[kType].read<char>();
    std::size_t length = itch::get_expected_length(type);
    if (length == 0) length = static_cast<std::uint16_t>(read_number(kOtherWidth));
    if (length < itch::kHeaderSize || wire::kLengthPrefixSize + length > output.size()) {
      throw Error("a stored message has length {} with {} bytes of its chunk left", length, output.size());
    }

    const auto index = readers_[kLocate].read<std::uint8_t>();
    const auto locate =
        index == kEscapedLocate ? static_cast<Locate>(read_number(kOtherWidth)) : predictors_[index].locate;
    Predictors& last = predictors_[get_predictor_index(locate)];
    last.locate = locate;

    const std::uint64_t time_code = read_number(kKeyWidth);
    last_time_key_ += time_code >> 1 << 16;
    const TapeKey key = last_time_key_ + (time_code % 2 != 0 ? read_number(kOtherWidth) : 0);

    wire::store_fields(output.data(), static_cast<std::uint16_t>(length), type, locate, itch::encode_key(key));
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
    std::memcpy(message_ + offset, readers_[column].read_bytes(size).data(), size);
  }

 private:
  [[gnu::always_inline]] std::uint64_t read_number(Column width_column) {
    const std::size_t width = std::min<std::size_t>(readers_[width_column].read_bytes(1)[0], sizeof(std::uint64_t));
    std::uint64_t value = 0;
    std::memcpy(&value, readers_[width_column + 1].read_bytes(width).data(), sizeof(value));
    // Two shifts, because one by 64 bits is undefined.
    return value & ~(~std::uint64_t{0} << 4 * width << 4 * width);
  }

  std::array<Bytes, kColumnCount> columns_;
  std::vector<Decoder> readers_ = std::vector<Decoder>(kColumnCount);
  std::array<Predictors, kEscapedLocate> predictors_;
  TapeKey last_time_key_ = 0;
  std::uint8_t* message_ = nullptr;
};

}  // namespace

Bytes encode_chunk(ByteSpan chunk, ChunkCompression compression) {
  if (chunk.size() < kMinCompressedSize) compression = ChunkCompression::kNone;
  Bytes record = encode_value(kFeedFormatVersion, compression, chunk.size());
  if (compression == ChunkCompression::kNone) {
    append_bytes(record, chunk);
  } else {
    ColumnEncoder encoder(chunk.size());
    for (const itch::MessageView message : itch::MessageRange(chunk)) encoder.add_message(message);
    encoder.write_columns(record);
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
  ColumnDecoder columns(decoder);
  Bytes chunk(size);
  for (std::size_t offset = 0; offset < size;) offset += columns.write_message(std::span(chunk).subspan(offset));
  return chunk;
}

}  // namespace lomond
