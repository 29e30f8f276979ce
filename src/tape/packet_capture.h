// Reads the UDP payloads of a pcap or pcapng file through libpcap.
#pragma once

#include <exception>
#include <optional>

#include "tape/byte_source.h"

struct pcap;

namespace lomond {

// magic_number is a file's first 4 bytes as a little-endian number.
bool is_packet_capture(std::uint32_t magic_number);

// Failures throw Error.
class PacketCapture {
 public:
  explicit PacketCapture(std::unique_ptr<ByteSource> file);
  PacketCapture(const PacketCapture&) = delete;
  PacketCapture& operator=(const PacketCapture&) = delete;
  ~PacketCapture();

  // Returns the captured part of the next UDP payload, which is valid until the next call, or nullopt at the end.
  std::optional<ByteSpan> read_payload();
  // Whether the snapshot length has cut off any UDP packet so far.
  bool has_truncated_packet() const { return has_truncated_packet_; }

 private:
  static ssize_t read_stream(void* cookie, char* buffer, std::size_t size);
  [[noreturn]] void throw_library_error(const char* message) const;

  std::unique_ptr<ByteSource> file_;
  std::exception_ptr read_error_;  // An exception must not unwind through libpcap.
  pcap* handle_ = nullptr;
  bool has_truncated_packet_ = false;
};

}  // namespace lomond
