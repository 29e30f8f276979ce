#include "tape/capture_source.h"

#include <map>

#include "base/error.h"
#include "base/text.h"
#include "protocol/itch.h"
#include "protocol/moldudp64.h"
#include "tape/packet_capture.h"

namespace lomond {
namespace {

// Of the packets that wait for a redundant feed or a retransmission to fill a gap.
constexpr std::size_t kMaxReorderSize = 256 << 20;

std::string quote_session(const moldudp64::Session& session) { return quote_text({session.data(), session.size()}); }

class CaptureSource final : public ByteSource {
 public:
  explicit CaptureSource(std::unique_ptr<ByteSource> file) : capture_(std::move(file)) {}

  std::size_t read_bytes(std::span<std::uint8_t> buffer) override {
    while (output_.empty()) {
      if (!packets_.empty() && packets_.begin()->first <= next_sequence_) {
        take_first_packet();
      } else if (const std::optional<ByteSpan> payload = capture_.read_payload()) {
        add_payload(*payload);
      } else {
        if (!session_) throw Error("the capture has no ITCH 5.0 messages over MoldUDP64{}", describe_truncation());
        if (next_sequence_ < end_sequence_) throw make_gap_error();
        return 0;
      }
    }
    const std::size_t size = std::min(buffer.size(), output_.size());
    std::memcpy(buffer.data(), output_.data(), size);
    output_ = output_.subspan(size);
    return size;
  }

 private:
  void add_payload(ByteSpan payload) {
    const std::optional<moldudp64::Header> header = moldudp64::parse_header(payload);
    if (!header || header->sequence == 0) return;
    const std::optional<moldudp64::Packet> packet = moldudp64::parse_packet(payload);
    const ByteSpan blocks = packet ? packet->blocks : ByteSpan();
    if (header->session != session_) {
      if (blocks.empty() || itch::find_valid_prefix(blocks).byte_count != blocks.size()) return;
      if (session_) {
        throw Error("the capture has the MoldUDP64 sessions {} and {}; filter it to one", quote_session(*session_),
                    quote_session(header->session));
      }
      session_ = header->session;
    }
    const bool is_request = !packet && payload.size() == moldudp64::kHeaderSize;
    if (is_request) return;
    // Heartbeats and incomplete packets also show which messages exist.
    end_sequence_ = std::max(end_sequence_, header->sequence + header->get_message_count());
    if (blocks.empty()) return;
    Bytes& stored_blocks = packets_[header->sequence];
    if (blocks.size() <= stored_blocks.size()) return;
    stored_size_ += blocks.size() - stored_blocks.size();
    stored_blocks.assign(blocks.begin(), blocks.end());
    if (stored_size_ > kMaxReorderSize && header->sequence > next_sequence_) throw make_gap_error();
  }

  void take_first_packet() {
    auto packet = packets_.extract(packets_.begin());
    blocks_ = std::move(packet.mapped());
    stored_size_ -= blocks_.size();
    output_ = blocks_;
    std::uint64_t sequence = packet.key();
    for (const itch::MessageView message : itch::MessageRange(blocks_)) {
      if (sequence < next_sequence_) output_ = output_.subspan(message.get_frame().size());
      ++sequence;
    }
    next_sequence_ = std::max(next_sequence_, sequence);
  }

  Error make_gap_error() const {
    const std::uint64_t gap_end = packets_.empty() ? end_sequence_ : packets_.begin()->first;
    return Error("the capture lacks MoldUDP64 sequence numbers {} to {}{}", next_sequence_, gap_end - 1,
                 describe_truncation());
  }

  std::string_view describe_truncation() const {
    return capture_.has_truncated_packet() ? "; its snapshot length has truncated packets" : "";
  }

  PacketCapture capture_;
  std::optional<moldudp64::Session> session_;
  std::uint64_t next_sequence_ = 1;
  std::uint64_t end_sequence_ = 1;
  std::map<std::uint64_t, Bytes> packets_;  // Message blocks by first sequence number.
  std::size_t stored_size_ = 0;
  Bytes blocks_;
  ByteSpan output_;  // The unread part of blocks_.
};

}  // namespace

std::unique_ptr<ByteSource> open_capture_source(std::unique_ptr<ByteSource> capture_file) {
  return std::make_unique<CaptureSource>(std::move(capture_file));
}

}  // namespace lomond
