#include "tape/tape_reader.h"

#include "base/error.h"
#include "base/text/units.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

// Larger than any frame, and small enough that a block is still in the L2 cache when the caller reads it.
constexpr std::size_t kBufferSize = 256 << 10;
constexpr const char* kWrongFormat = "not an ITCH 5.0 BinaryFILE (plain, gzip or zstd): ";

// Describes why `frame`, which is not empty, does not start with a whole valid message.
std::string describe_invalid_frame(ByteSpan frame) {
  if (frame.size() <= wire::kLengthPrefixSize) return "the tape is truncated before the message type";
  const std::size_t length = wire::load_field<std::uint16_t>(frame.data());
  const ByteSpan message = frame.subspan(wire::kLengthPrefixSize);
  const auto type = static_cast<char>(message[0]);
  if (length == 0) return "data follows a length prefix of 0, which marks the end of a BinaryFILE";
  if (itch::is_valid_length(type, length)) {
    return fmt::format("the tape is truncated after {} of the {} bytes of a message of type {}", message.size(), length,
                       type);
  }
  if (const std::size_t expected_length = itch::get_expected_length(type)) {
    return fmt::format("a message of type {} has length {}; expected {}", type, length, expected_length);
  }
  return fmt::format("no ITCH message has type {:#04x} and length {}", message[0], length);
}

}  // namespace

void throw_tape_error(const Path& path, TapePosition position, std::string_view description) {
  throw InputError("{}: byte offset {}, message index {}: {}", path.string(), position.byte_offset,
                   position.message_index, description);
}

TapeReader::TapeReader(Path path, TapeDigest* digest)
    : path_(std::move(path)), buffer_(kBufferSize), pending_(buffer_.data(), 0) {
  try {
    source_ = open_tape_source(path_, digest);
  } catch (const Error& error) {
    throw InputError("tape {}: {}", path_.string(), error.what());
  }
}

std::optional<TapeBlock> TapeReader::read_block() {
  do {
    // Without this check, the start of a text file would pass as one long message of an unknown type.
    if (position_.byte_offset == 0 && !pending_.empty() && pending_[0] != 0) {
      throw_tape_error(path_, position_,
                       fmt::format("{}the first byte is {:#04x}; expected 0x00", kWrongFormat, pending_[0]));
    }
    if (const std::optional<TapeBlock> block = take_block()) return block;
  } while (fill_buffer());
  check_end_of_tape();
  return std::nullopt;
}

// Returns nullopt unless pending_ starts with a whole valid message.
std::optional<TapeBlock> TapeReader::take_block() {
  Timestamp time = max_timestamp_;
  Timestamp max_time = max_timestamp_;
  std::uint64_t index = position_.message_index;
  std::uint64_t max_index = max_timestamp_index_;
  const itch::ValidPrefix prefix = itch::find_valid_prefix(pending_, [&](itch::MessageView message) {
    time = message.get_timestamp();
    ++index;
    if (time >= max_time) [[likely]] {
      max_time = time;
      max_index = index - 1;
      return true;
    }
    // A message of an unknown type may lack a timestamp.
    return max_time - time <= kMaxTimestampRegression || itch::get_expected_length(message.get_type()) == 0;
  });
  max_timestamp_ = max_time;
  max_timestamp_index_ = max_index;
  if (prefix.message_count == 0) {
    if (max_time - time <= kMaxTimestampRegression) return std::nullopt;
    throw_tape_error(
        path_, position_,
        fmt::format("the timestamp {} is {} before the timestamp {} of message index {}; timestamps may go "
                    "back by at most {}, so correct the wrong one, or add 24 hours to those after midnight",
                    format_time_of_day(time), format_duration(max_time - time), format_time_of_day(max_time), max_index,
                    format_duration(kMaxTimestampRegression)));
  }
  const TapeBlock block{position_, pending_.first(prefix.byte_count), prefix.message_count};
  pending_ = pending_.subspan(prefix.byte_count);
  position_.byte_offset += prefix.byte_count;
  position_.message_index += prefix.message_count;
  return block;
}

void TapeReader::skip_to_end() {
  // A packet that is missing from the rest of a capture ends the check of timestamps.
  const auto fill_buffer_until_gap = [this] {
    try {
      return fill_buffer();
    } catch (const InputError&) {
      if (source_.messages.get() == source_.content) throw;
      return false;
    }
  };
  while (take_block() || fill_buffer_until_gap()) {
  }
  try {
    while (source_.content->read_bytes(buffer_) > 0) {
    }
  } catch (const Error& error) {
    throw_tape_error(path_, position_, error.what());
  }
}

// Extends pending_. Returns false at the end of the file, or if an invalid frame has let pending_ fill the buffer.
bool TapeReader::fill_buffer() {
  if (pending_.size() == buffer_.size()) return false;
  std::memmove(buffer_.data(), pending_.data(), pending_.size());
  pending_ = {buffer_.data(), pending_.size()};
  try {
    const std::size_t size = source_.messages->read_bytes(std::span(buffer_).subspan(pending_.size()));
    pending_ = {buffer_.data(), pending_.size() + size};
    return size > 0;
  } catch (const Error& error) {
    throw_tape_error(path_, position_, error.what());
  }
}

void TapeReader::check_end_of_tape() {
  const bool is_first_message = position_.byte_offset == 0;
  const bool is_end_marker = pending_.size() == wire::kLengthPrefixSize && pending_[0] == 0 && pending_[1] == 0;
  if (!pending_.empty() && !is_end_marker) {
    throw_tape_error(path_, position_, (is_first_message ? kWrongFormat : "") + describe_invalid_frame(pending_));
  }
  if (is_first_message) throw_tape_error(path_, position_, "the tape is empty");
}

}  // namespace lomond
