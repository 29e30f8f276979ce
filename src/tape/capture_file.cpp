#include "tape/capture_file.h"

#include "base/error.h"
#include "protocol/wire.h"

namespace lomond {
namespace {

constexpr std::uint32_t kSectionHeaderBlock = 0x0A0D0D0A;
constexpr std::uint32_t kInterfaceBlock = 1;
constexpr std::uint32_t kObsoletePacketBlock = 2;
constexpr std::uint32_t kSimplePacketBlock = 3;
constexpr std::uint32_t kEnhancedPacketBlock = 6;
constexpr std::uint32_t kByteOrderMagicNumber = 0x1A2B3C4D;
constexpr std::size_t kMinBlockSize = 12;  // The type, and the size before and after the body.
constexpr std::size_t kPcapHeaderSize = 24;
constexpr std::size_t kPcapRecordHeaderSize = 16;
constexpr std::size_t kCaptureBufferSize = 1 << 20;
constexpr std::size_t kMaxCaptureRecordSize = 256 << 20;
constexpr std::uint32_t kMicrosecondPcap = 0xA1B2C3D4;
constexpr std::uint32_t kNanosecondPcap = 0xA1B23C4D;
constexpr std::uint64_t kNanosecondsPerSecond = 1'000'000'000;

bool is_pcap_magic_number(std::uint32_t number) { return number == kMicrosecondPcap || number == kNanosecondPcap; }

ByteSpan select_field(ByteSpan block, std::size_t offset, std::size_t size) {
  if (offset + size > block.size()) {
    throw Error("the capture is damaged: a block of {} bytes has a field that ends at {}", block.size(), offset + size);
  }
  return block.subspan(offset, size);
}

}  // namespace

bool is_packet_capture(std::uint32_t magic_number) {
  return magic_number == kSectionHeaderBlock || is_pcap_magic_number(magic_number) ||
         is_pcap_magic_number(wire::convert_byte_order(magic_number));
}

template <typename Field>
Field CaptureFile::load_field(ByteSpan bytes, std::size_t offset) const {
  const auto value = wire::load_field<Field>(select_field(bytes, offset, sizeof(Field)).data());
  return is_big_endian_ ? value : wire::convert_byte_order(value);
}

CaptureFile::CaptureFile(std::unique_ptr<ByteSource> file) : file_(std::move(file)), buffer_(kCaptureBufferSize) {
  const auto magic_number = load_field<std::uint32_t>(peek_bytes(4), 0);
  is_pcapng_ = magic_number == kSectionHeaderBlock;
  if (is_pcapng_) return;
  is_big_endian_ = !is_pcap_magic_number(magic_number);
  const bool has_nanoseconds = load_field<std::uint32_t>(peek_bytes(4), 0) == kNanosecondPcap;
  // The upper 16 bits describe the frame check sequence.
  interfaces_.push_back({static_cast<std::uint16_t>(load_field<std::uint32_t>(take_bytes(kPcapHeaderSize), 20))});
  if (has_nanoseconds) interfaces_[0].ticks_per_second = kNanosecondsPerSecond;
}

// The result is in [0, 2^62), so that differences of damaged times do not overflow.
std::int64_t CaptureFile::Interface::convert_ticks(std::uint64_t ticks) const {
  const __int128_t time = ticks_per_second == kNanosecondsPerSecond
                              ? __int128_t{ticks}
                              : __int128_t{ticks} * kNanosecondsPerSecond / ticks_per_second;
  return static_cast<std::int64_t>((time + __int128_t{offset_seconds} * kNanosecondsPerSecond) & (INT64_MAX >> 1));
}

CaptureFile::Interface CaptureFile::parse_interface_block(ByteSpan body) const {
  constexpr std::uint16_t kResolutionOption = 9;
  constexpr std::uint16_t kOffsetOption = 14;
  Interface interface{load_field<std::uint16_t>(body, 0), load_field<std::uint32_t>(body, 4)};
  for (std::size_t offset = 8; offset + 4 <= body.size();) {
    const auto code = load_field<std::uint16_t>(body, offset);
    if (code == kOffsetOption)
      interface.offset_seconds = static_cast<std::int64_t>(load_field<std::uint64_t>(body, offset + 4));
    if (code == kResolutionOption) {
      // A negative power of 2 if the highest bit is set, and otherwise of 10.
      const auto exponent = load_field<std::uint8_t>(body, offset + 4);
      const bool is_binary = exponent >= 0x80;
      interface.ticks_per_second = 1;
      for (int count = std::min(exponent & 0x7F, is_binary ? 63 : 19); count > 0; --count)
        interface.ticks_per_second *= is_binary ? 2 : 10;
    }
    offset += 4 + (load_field<std::uint16_t>(body, offset + 2) + 3U) / 4 * 4;
  }
  return interface;
}

std::optional<CapturedFrame> CaptureFile::read_frame() {
  while (fill_buffer(1)) {
    if (!is_pcapng_) return read_pcap_record();
    if (const std::optional<CapturedFrame> frame = read_pcapng_block()) return frame;
  }
  return std::nullopt;
}

CapturedFrame CaptureFile::read_pcap_record() {
  const ByteSpan header = take_bytes(kPcapRecordHeaderSize);
  const auto captured_size = load_field<std::uint32_t>(header, 8);
  const auto original_size = load_field<std::uint32_t>(header, 12);
  const Interface& interface = interfaces_[0];
  const std::int64_t time = interface.convert_ticks(load_field<std::uint32_t>(header, 0) * interface.ticks_per_second +
                                                    load_field<std::uint32_t>(header, 4));
  return {interface.link_type, take_bytes(captured_size), captured_size < original_size, time};
}

// Returns nullopt for a block without a packet.
std::optional<CapturedFrame> CaptureFile::read_pcapng_block() {
  const ByteSpan start = peek_bytes(kMinBlockSize);
  const auto type = load_field<std::uint32_t>(start, 0);
  if (type == kSectionHeaderBlock) {
    is_big_endian_ = wire::load_field<std::uint32_t>(&start[8]) == kByteOrderMagicNumber;
    interfaces_.clear();
  }
  const auto size = load_field<std::uint32_t>(start, 4);
  const ByteSpan block = take_bytes(size);
  if (size < kMinBlockSize || load_field<std::uint32_t>(block, size - 4) != size) {
    throw Error("the capture is damaged: a block of {} bytes does not end with its size", size);
  }
  const ByteSpan body = block.subspan(8, size - kMinBlockSize);
  switch (type) {
    case kSectionHeaderBlock:
      if (load_field<std::uint32_t>(body, 0) != kByteOrderMagicNumber || load_field<std::uint16_t>(body, 4) != 1) {
        throw Error("the capture has a section that is not pcapng version 1");
      }
      return std::nullopt;
    case kInterfaceBlock:
      interfaces_.push_back(parse_interface_block(body));
      return std::nullopt;
    case kObsoletePacketBlock:
      return parse_packet_block(body, load_field<std::uint16_t>(body, 0));
    case kEnhancedPacketBlock:
      return parse_packet_block(body, load_field<std::uint32_t>(body, 0));
    case kSimplePacketBlock: {
      const std::uint32_t snapshot_length = get_interface(0).snapshot_length;
      const auto original_size = load_field<std::uint32_t>(body, 0);
      const bool is_truncated = snapshot_length != 0 && snapshot_length < original_size;
      return CapturedFrame{get_interface(0).link_type,
                           select_field(body, 4, is_truncated ? snapshot_length : original_size), is_truncated};
    }
    default:
      return std::nullopt;
  }
}

CapturedFrame CaptureFile::parse_packet_block(ByteSpan body, std::size_t interface_index) const {
  const auto captured_size = load_field<std::uint32_t>(body, 12);
  const Interface& interface = get_interface(interface_index);
  const auto ticks = std::uint64_t{load_field<std::uint32_t>(body, 4)} << 32 | load_field<std::uint32_t>(body, 8);
  return {interface.link_type, select_field(body, 20, captured_size),
          captured_size < load_field<std::uint32_t>(body, 16), interface.convert_ticks(ticks)};
}

const CaptureFile::Interface& CaptureFile::get_interface(std::size_t index) const {
  if (index >= interfaces_.size()) throw Error("the capture is damaged: interface {} has no description", index);
  return interfaces_[index];
}

// Returns false if the file has fewer than `size` unread bytes.
bool CaptureFile::fill_buffer(std::size_t size) {
  if (end_offset_ - read_offset_ >= size) return true;
  if (size > kMaxCaptureRecordSize) throw Error("the capture is damaged: a record has {} bytes", size);
  std::memmove(buffer_.data(), buffer_.data() + read_offset_, end_offset_ - read_offset_);
  end_offset_ -= std::exchange(read_offset_, 0);
  buffer_.resize(std::max(size, buffer_.size()));
  while (end_offset_ < size) {
    const std::size_t read_size = file_->read_bytes(std::span(buffer_).subspan(end_offset_));
    if (read_size == 0) return false;
    end_offset_ += read_size;
  }
  return true;
}

ByteSpan CaptureFile::peek_bytes(std::size_t size) {
  if (!fill_buffer(size)) {
    throw Error("the capture is a truncated dump file: it ends after {} of a record's {} bytes", end_offset_, size);
  }
  return ByteSpan(buffer_).subspan(read_offset_, size);
}

ByteSpan CaptureFile::take_bytes(std::size_t size) {
  const ByteSpan bytes = peek_bytes(size);
  read_offset_ += size;
  return bytes;
}

}  // namespace lomond
