#include "tape/capture_source.h"

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "base/text/text.h"
#include "protocol/itch.h"
#include "protocol/moldudp64.h"
#include "tape/packet_capture.h"
#include "tape/unnumbered_packets.h"

namespace lomond {
namespace {

// Of the packets that wait for a redundant feed or a retransmission to fill a gap.
constexpr std::size_t kMaxReorderSize = 256 << 20;
// A duplicate is compared with its original if it is at most this many messages late.
constexpr std::size_t kMaxComparedMessageCount = kMaxReorderSize / (wire::kLengthPrefixSize + itch::kHeaderSize);
// A channel that starts with more packets that have no known ITCH type carries another protocol.
constexpr std::size_t kMaxUnclassifiedPacketCount = 4096;

struct ChannelKey {
  CapturedEndpoint destination;
  moldudp64::Session session{};

  std::string quote_session() const { return quote_text({session.data(), session.size()}); }
  auto operator<=>(const ChannelKey&) const = default;
};

enum class ChannelProtocol : std::uint8_t { kUnknown, kItch, kOther };

struct CapturedBlocks {
  std::uint32_t channel_index = 0;
  Bytes blocks;
};
using BlocksBySequence = std::multimap<std::uint64_t, CapturedBlocks>;

// Of the packets to one destination that are truncated within their header.
struct TruncatedHeaders {
  std::set<std::string> session_prefixes;
  UnnumberedPackets packets;
};

struct CapturedChannel {
  ChannelKey key;
  std::uint32_t feed_index = 0;  // Equal for channels that have carried the same message.
  ChannelProtocol protocol = ChannelProtocol::kUnknown;
  std::uint64_t end_sequence = 1;
  std::uint64_t incomplete_end_sequence = 0;  // Of its packets that have a header, but not all messages.
  bool has_end_of_session = false;
  BlocksBySequence unclassified_packets;
};

// Nasdaq's other feeds use many of ITCH's type letters with other lengths, and further letters.
ChannelProtocol classify_blocks(ByteSpan blocks) {
  if (itch::find_valid_prefix(blocks).byte_count != blocks.size()) return ChannelProtocol::kOther;
  for (const itch::MessageView message : itch::MessageRange(blocks)) {
    if (itch::get_expected_length(message.get_type()) != 0) return ChannelProtocol::kItch;
  }
  return ChannelProtocol::kUnknown;
}

class CaptureSource final : public ByteSource {
 public:
  explicit CaptureSource(std::unique_ptr<ByteSource> file) : capture_(std::move(file)) {}

  std::size_t read_bytes(std::span<std::uint8_t> buffer) override {
    while (output_.empty()) {
      if (!packets_.empty() && packets_.begin()->first <= next_sequence_) {
        take_first_packet();
      } else if (stored_size_ > kMaxReorderSize) {
        if (!adopt_retransmission()) throw make_gap_error(packets_.begin()->first);
      } else if (const std::optional<CapturedDatagram> datagram = capture_.read_datagram()) {
        add_datagram(*datagram);
      } else if (next_sequence_ >= get_end_sequence() || !adopt_retransmission()) {
        check_completeness();
        return 0;
      }
    }
    const std::size_t size = std::min(buffer.size(), output_.size());
    std::memcpy(buffer.data(), output_.data(), size);
    output_ = output_.subspan(size);
    return size;
  }

 private:
  struct DeliveredMessage {
    std::uint32_t hash = 0;
    std::uint32_t channel_index = 0;
  };

  void add_datagram(const CapturedDatagram& datagram) {
    const std::optional<moldudp64::Header> header = moldudp64::parse_header(datagram.payload);
    if (!header && datagram.original_size > moldudp64::kHeaderSize) add_truncated_header(datagram);
    if (!header || header->sequence == 0) return;
    const std::optional<moldudp64::Packet> packet = moldudp64::parse_packet(datagram.payload);
    if (!packet && datagram.original_size == moldudp64::kHeaderSize) {
      requesters_.insert({datagram.source, header->session});
      return;
    }
    // A request for 65,535 messages has the bytes of an end of session, but not the destination of the feed.
    if (packet && header->is_end_of_session() && !is_itch_destination(datagram.destination))
      requesters_.insert({datagram.source, header->session});
    const ChannelKey key{datagram.destination, header->session};
    const bool is_truncated = datagram.payload.size() < datagram.original_size;
    if (!packet && !channel_indices_.contains(key) &&
        !(is_truncated && may_be_itch_session(get_session_prefix(datagram))))
      return;
    const auto [entry, is_new] = channel_indices_.try_emplace(key, channels_.size());
    if (is_new) channels_.push_back({key, entry->second});
    CapturedChannel& channel = channels_[entry->second];
    channel.has_end_of_session |= header->is_end_of_session();
    if (packet && !packet->blocks.empty()) add_blocks(entry->second, header->sequence, packet->blocks);
    if (channel.protocol == ChannelProtocol::kItch) bound_unnumbered_packets(channel, *header);
    // Heartbeats and incomplete packets also show which messages exist.
    const std::uint64_t end_sequence = header->sequence + header->get_message_count();
    channel.end_sequence = std::max(channel.end_sequence, end_sequence);
    if (!packet) channel.incomplete_end_sequence = std::max(channel.incomplete_end_sequence, end_sequence);
  }

  static std::string_view get_session_prefix(const CapturedDatagram& datagram) {
    return to_text(datagram.payload).substr(0, sizeof(moldudp64::Session));
  }

  bool may_be_itch_session(std::string_view prefix) const {
    if (itch_channels_.empty()) return true;
    const moldudp64::Session& session = itch_channels_.front()->key.session;
    return std::string_view(session.data(), session.size()).starts_with(prefix);
  }

  // Returns the channel of the ITCH session to `destination`, or nullptr.
  const CapturedChannel* find_channel(const CapturedEndpoint& destination) const {
    if (itch_channels_.empty()) return nullptr;
    const auto entry = channel_indices_.find({destination, itch_channels_.front()->key.session});
    return entry == channel_indices_.end() ? nullptr : &channels_[entry->second];
  }

  bool is_itch_destination(const CapturedEndpoint& destination) const {
    const CapturedChannel* channel = find_channel(destination);
    return channel != nullptr && channel->protocol == ChannelProtocol::kItch;
  }

  void add_truncated_header(const CapturedDatagram& datagram) {
    if (!may_be_itch_session(get_session_prefix(datagram))) return;
    TruncatedHeaders& headers = truncated_headers_[datagram.destination];
    headers.session_prefixes.emplace(get_session_prefix(datagram));
    const CapturedChannel* channel = find_channel(datagram.destination);
    headers.packets.add_packet(channel == nullptr ? 1 : channel->end_sequence);
  }

  void bound_unnumbered_packets(const CapturedChannel& sender, const moldudp64::Header& header) {
    if (const auto entry = truncated_headers_.find(sender.key.destination); entry != truncated_headers_.end())
      entry->second.packets.add_header(header.sequence, header.get_message_count(), sender.end_sequence);
    if (header.count != moldudp64::kHeartbeatCount || header.sequence < sender.end_sequence) return;
    for (auto& [destination, headers] : truncated_headers_)
      headers.packets.add_heartbeat(header.sequence, destination == sender.key.destination);
  }

  void add_blocks(std::uint32_t channel_index, std::uint64_t sequence, ByteSpan blocks) {
    CapturedChannel& channel = channels_[channel_index];
    BlocksBySequence& packets = channel.unclassified_packets;
    if (channel.protocol == ChannelProtocol::kUnknown) {
      channel.protocol =
          packets.size() < kMaxUnclassifiedPacketCount ? classify_blocks(blocks) : ChannelProtocol::kOther;
      if (channel.protocol == ChannelProtocol::kItch) add_itch_channel(channel);
    }
    if (channel.protocol == ChannelProtocol::kOther) return packets.clear();
    packets.emplace(sequence, CapturedBlocks{channel_index, {blocks.begin(), blocks.end()}});
    if (channel.protocol == ChannelProtocol::kItch) store_packets(packets);
  }

  void store_packets(BlocksBySequence& packets) {
    for (const auto& [first_sequence, packet] : packets) stored_size_ += packet.blocks.size();
    packets_.merge(packets);
  }

  bool is_retransmission(const CapturedChannel& channel) const {
    const auto is_multicast = [](const CapturedChannel* other) { return other->key.destination.is_multicast(); };
    return !is_multicast(&channel) &&
           (std::ranges::any_of(itch_channels_, is_multicast) || requesters_.contains(channel.key));
  }

  // Retransmissions with only unknown message types may be another protocol's, so they fill only a gap that would
  // otherwise be an error. Returns whether one has the message next_sequence_.
  bool adopt_retransmission() {
    const auto has_next_message = [&](const auto& entry) {
      return entry.first <= next_sequence_ &&
             next_sequence_ - entry.first < itch::find_valid_prefix(entry.second.blocks).message_count;
    };
    const auto channel = std::ranges::find_if(channels_, [&](const CapturedChannel& candidate) {
      return candidate.key.session == itch_channels_.front()->key.session && is_retransmission(candidate) &&
             std::ranges::any_of(candidate.unclassified_packets, has_next_message);
    });
    if (channel == channels_.end()) return false;
    channel->protocol = ChannelProtocol::kItch;
    add_itch_channel(*channel);
    store_packets(channel->unclassified_packets);
    return true;
  }

  std::uint64_t get_end_sequence() const {
    std::uint64_t sequence = 0;
    for (const CapturedChannel* channel : itch_channels_) sequence = std::max(sequence, channel->end_sequence);
    if (std::ranges::any_of(itch_channels_, &CapturedChannel::has_end_of_session)) return sequence;
    return !itch_channels_.empty() && may_lack_messages_from(sequence) ? sequence + 1 : sequence;
  }

  // Returns whether a truncated packet may hold messages from end_sequence on, which is the end of the ITCH channels.
  bool may_lack_messages_from(std::uint64_t end_sequence) const {
    for (const auto& [destination, headers] : truncated_headers_) {
      const CapturedChannel* channel = find_channel(destination);
      const ChannelProtocol protocol = channel == nullptr ? ChannelProtocol::kUnknown : channel->protocol;
      // A retransmission repeats messages that another packet has shown to exist.
      const bool is_end_expected =
          has_end_of_messages_ || (protocol == ChannelProtocol::kItch && is_retransmission(*channel));
      if (protocol != ChannelProtocol::kOther && headers.packets.may_exceed(end_sequence, is_end_expected) &&
          std::ranges::any_of(headers.session_prefixes, std::bind_front(&CaptureSource::may_be_itch_session, this)))
        return true;
    }
    return !has_end_of_messages_ && std::ranges::any_of(channels_, [&](const CapturedChannel& channel) {
      return channel.protocol == ChannelProtocol::kUnknown && channel.incomplete_end_sequence > end_sequence &&
             channel.key.session == itch_channels_.front()->key.session;
    });
  }

  void add_itch_channel(CapturedChannel& channel) {
    itch_channels_.push_back(&channel);
    const ChannelKey& first_key = itch_channels_.front()->key;
    if (channel.key.session == first_key.session) return;
    throw Error("the capture has the MoldUDP64 sessions {} and {}; filter it to one", first_key.quote_session(),
                channel.key.quote_session());
  }

  void take_first_packet() {
    auto packet = packets_.extract(packets_.begin());
    blocks_ = std::move(packet.mapped().blocks);
    stored_size_ -= blocks_.size();
    output_ = blocks_;
    std::uint64_t sequence = packet.key();
    for (const itch::MessageView view : itch::MessageRange(blocks_)) {
      const DeliveredMessage message{static_cast<std::uint32_t>(hash_bytes(view.get_bytes())),
                                     packet.mapped().channel_index};
      if (sequence < next_sequence_) {
        compare_duplicate(sequence, message);
        output_ = output_.subspan(view.get_frame().size());
      } else {
        if (delivered_messages_.size() == kMaxComparedMessageCount) delivered_messages_.pop_front();
        delivered_messages_.push_back(message);
        has_end_of_messages_ = !view.get_bytes().empty() && view.get_type() == itch::kSystemEvent &&
                               view.get_bytes().back() == itch::kEndOfMessages;
        ++next_sequence_;
      }
      ++sequence;
    }
  }

  void compare_duplicate(std::uint64_t sequence, DeliveredMessage duplicate) {
    const std::uint64_t age = next_sequence_ - sequence;
    if (age > delivered_messages_.size()) return;
    const DeliveredMessage original = delivered_messages_[delivered_messages_.size() - age];
    const CapturedChannel& first = channels_[original.channel_index];
    const CapturedChannel& second = channels_[duplicate.channel_index];
    if (original.hash != duplicate.hash) {
      throw make_channel_error(first, second, fmt::format("differ at sequence number {}", sequence));
    }
    const std::uint32_t merged_index = second.feed_index;
    if (merged_index == first.feed_index) return;
    for (CapturedChannel* channel : itch_channels_) {
      if (channel->feed_index == merged_index) channel->feed_index = first.feed_index;
    }
  }

  void check_completeness() const {
    if (itch_channels_.empty()) {
      throw Error("the capture has no ITCH 5.0 messages over MoldUDP64{}", capture_.describe_omissions());
    }
    check_redundancy();
    if (!packets_.empty()) throw make_gap_error(packets_.begin()->first);
    if (next_sequence_ < get_end_sequence()) throw make_gap_error(get_end_sequence());
  }

  // Only common messages show that two channels are copies of one feed. Retransmissions have none.
  void check_redundancy() const {
    const CapturedChannel* first = nullptr;
    for (const CapturedChannel* channel : itch_channels_) {
      if (is_retransmission(*channel)) continue;
      if (first == nullptr) first = channel;
      if (channel->feed_index != first->feed_index)
        throw make_channel_error(*first, *channel, "have no common message");
    }
  }

  static Error make_channel_error(const CapturedChannel& first, const CapturedChannel& second,
                                  std::string_view reason) {
    return Error("the capture has ITCH packets of session {} to {} and to {}, which {}; filter it to one channel",
                 first.key.quote_session(), first.key.destination.format_text(), second.key.destination.format_text(),
                 reason);
  }

  Error make_gap_error(std::uint64_t gap_end) const {
    return Error("the capture lacks MoldUDP64 sequence numbers {} to {}{}", next_sequence_, gap_end - 1,
                 capture_.describe_omissions());
  }

  PacketCapture capture_;
  std::deque<CapturedChannel> channels_;
  std::map<ChannelKey, std::uint32_t> channel_indices_;
  std::vector<CapturedChannel*> itch_channels_;
  std::map<CapturedEndpoint, TruncatedHeaders> truncated_headers_;
  std::set<ChannelKey> requesters_;  // The sources of re-requests.
  std::uint64_t next_sequence_ = 1;
  bool has_end_of_messages_ = false;                 // The last delivered message is the last of a day.
  std::deque<DeliveredMessage> delivered_messages_;  // The latest ones.
  BlocksBySequence packets_;                         // Of the ITCH channels.
  std::size_t stored_size_ = 0;
  Bytes blocks_;
  ByteSpan output_;  // The unread part of blocks_.
};

}  // namespace

std::unique_ptr<ByteSource> open_capture_source(std::unique_ptr<ByteSource> capture_file) {
  return std::make_unique<CaptureSource>(std::move(capture_file));
}

}  // namespace lomond
