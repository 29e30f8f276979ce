// An outside client's order session, without sockets, clock or journal: OUCH messages and times go in, and venue
// exchanges, journal records and sequenced messages come out (journal/outside-clients.md).
#pragma once

#include <set>

#include "adapters/session/client_tokens.h"
#include "adapters/session/venue_exchange.h"
#include "adapters/session/venue_log.h"

namespace lomond {

class ClientSession {
 public:
  // An order that finds this many messages queued is refused with the overload reason.
  static constexpr std::size_t kMaxAdmittedCount = 16'384;
  // The caller stops reading at this many.
  static constexpr std::size_t kMaxQueuedCount = 2 * kMaxAdmittedCount;

  ClientSession(const SessionConfig& config, const Path& spill_directory);

  // Takes the entries that earlier processes committed, before any other call.
  void recover_entry(const SessionEntry& entry);

  // Queues an inbound message, unless OUCH ignores it for its token. Throws Error if it is malformed.
  void receive_message(ByteSpan message);
  std::size_t get_queued_count() const { return queue_.size(); }

  // One exchange runs at a time. The first rebuilds the venue's state; a new session starts it in first_slice.
  VenueExchange& begin_first_exchange(SliceIndex first_slice);
  // Advances the venue to `time`. With has_orders, the queued messages arrive then.
  VenueExchange& begin_exchange(Timestamp time, bool has_orders);
  // Returns the journal record, or no bytes if nothing happened. Its messages must not be sent before it commits.
  Bytes finish_exchange(const ExchangeReply& reply);

  Timestamp get_time() const { return time_; }
  Timestamp get_next_report_time() const { return next_report_time_; }
  // A recovery from the records so far needs no earlier slice.
  SliceIndex get_checkpoint_slice() const { return log_.get_checkpoint().slice_index; }
  bool is_ended() const { return is_ended_; }
  std::uint64_t get_message_count() const { return messages_.size(); }
  // Appends a sequenced packet. `sequence` counts from 1.
  void append_message(Bytes& output, std::uint64_t sequence) const;

 private:
  struct OutboundMessage {
    std::uint8_t size = 0;
    std::array<std::uint8_t, 80> bytes{};
  };

  void write_order(const TimedOrder& order);
  void write_report(const Report& report);
  void write_entry(const SessionEntry& entry);
  // The state change of an entry, whether it is new or recovered.
  void apply_entry(const SessionEntry& entry);
  void apply_order(const Output& output);
  void apply_report(const ReportInput& input);
  Timestamp get_last_delivery_time() const { return log_.get_position().last_delivery_time; }
  Mark make_mark() const;

  VenueExchange exchange_;
  ClientTokens tokens_;
  SpillLog<OutboundMessage> messages_;
  std::vector<OrderMessage> queue_;
  VenueLog log_;
  std::set<Token> unanswered_replacements_;  // Of the current record.
  Timestamp time_;
  Timestamp next_report_time_ = 0;
  std::uint64_t input_digest_ = 0;
  std::uint64_t output_digest_ = 0;
  TradingTotals totals_;
  Bytes record_;
  Bytes scratch_;
  bool is_ended_ = false;
};

}  // namespace lomond
