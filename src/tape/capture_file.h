// Reads the link-layer frames of a pcap or pcapng file. libpcap refuses pcapng files whose interfaces differ in link
// type or snapshot length, as merged ones do; see journal/decisions/system-libraries.md.
#pragma once

#include <optional>

#include "tape/byte_source.h"

namespace lomond {

// magic_number is a file's first 4 bytes as a little-endian number.
bool is_packet_capture(std::uint32_t magic_number);

struct CapturedFrame {
  std::uint16_t link_type = 0;
  ByteSpan bytes;
  bool is_truncated = false;  // By the snapshot length.
  std::int64_t time_ns = 0;   // Since the Unix epoch; 0 if the file does not state it.
};

// Failures throw Error.
class CaptureFile {
 public:
  explicit CaptureFile(std::unique_ptr<ByteSource> file);

  // Returns the next frame, which is valid until the next call, or nullopt at the end.
  std::optional<CapturedFrame> read_frame();

 private:
  struct Interface {
    std::uint16_t link_type = 0;
    std::uint32_t snapshot_length = 0;  // 0 is unlimited.
    std::uint64_t ticks_per_second = 1'000'000;
    std::int64_t offset_seconds = 0;

    std::int64_t convert_ticks(std::uint64_t ticks) const;
  };

  CapturedFrame read_pcap_record();
  std::optional<CapturedFrame> read_pcapng_block();
  Interface parse_interface_block(ByteSpan body) const;
  CapturedFrame parse_packet_block(ByteSpan body, std::size_t interface_index) const;
  const Interface& get_interface(std::size_t index) const;
  bool fill_buffer(std::size_t size);
  ByteSpan peek_bytes(std::size_t size);
  ByteSpan take_bytes(std::size_t size);
  template <typename Field>
  Field load_field(ByteSpan bytes, std::size_t offset) const;

  std::unique_ptr<ByteSource> file_;
  Bytes buffer_;
  std::size_t read_offset_ = 0;
  std::size_t end_offset_ = 0;
  bool is_pcapng_ = false;
  bool is_big_endian_ = false;         // Of the current section.
  std::vector<Interface> interfaces_;  // Likewise.
};

}  // namespace lomond
