// An outside client's order session, without sockets, clock or journal: OUCH messages and times go in, and venue
// exchanges, journal records and sequenced messages come out (journal/decisions/outside-clients.md).
#pragma once

#include <deque>
#include <map>
#include <set>

#include "adapters/session/arrival_pacer.h"
#include "adapters/session/client_digests.h"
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
  // An Enter Order that finds this many orders open is refused likewise, so that their final states fit into one
  // record.
  static constexpr std::size_t kMaxOpenOrderCount = 2'000'000;

  ClientSession(const SessionConfig& config, const Path& spill_directory,
                std::size_t max_open_order_count = kMaxOpenOrderCount);

  // Takes the entries that earlier processes committed, before any other call.
  void recover_entry(const SessionEntry& entry);

  // Queues an inbound message, unless OUCH ignores it for its token. Throws Error if it is malformed.
  void receive_message(ByteSpan message, Timestamp read_time);
  // The client can have received only this many reports, because the later ones have not committed.
  void set_committed_count(std::uint64_t report_count) { committed_count_ = report_count; }
  // The gateway may have read no socket from start_time to end_time.
  void record_stall(Timestamp start_time, Timestamp end_time) { pacer_.record_stall(start_time, end_time); }
  std::size_t get_queued_count() const { return queue_.size() + deferred_messages_.size(); }
  // Returns the arrival time of the first queued message, or kNever.
  Timestamp get_next_arrival_time(Timestamp now) const {
    return queue_.empty() ? kNever : queue_.front().get_arrival_time(now);
  }

  // One exchange runs at a time. The first rebuilds the venue's state; a new session starts it in first_slice.
  VenueExchange& begin_first_exchange(SliceIndex first_slice);
  // Advances the venue to end_time, which is at most `now`, with the messages that arrive until then.
  VenueExchange& begin_exchange(Timestamp now, Timestamp end_time);
  // Returns the journal record, or no bytes if nothing happened. Its messages must not be sent before it commits.
  Bytes finish_exchange(const ExchangeReply& reply);
  // Returns the last record. Requires has_day_ended, and that all messages have been exchanged.
  Bytes end_session();
  // Returns the last record after a failed or finished exchange. All open and queued orders get a final state.
  Bytes halt_session(const std::string& reason, HaltCause cause = HaltCause::kVenue);

  Timestamp get_time() const { return time_; }
  Timestamp get_next_report_time() const { return next_report_time_; }
  // A recovery from the records so far needs no earlier slice.
  SliceIndex get_checkpoint_slice() const { return log_.get_checkpoint().slice_index; }
  // Of the venue states in the records so far.
  std::uint64_t get_checkpoint_size() const { return checkpoint_size_; }
  bool has_day_ended() const { return has_day_ended_; }
  bool is_ended() const { return is_ended_; }
  std::uint64_t get_message_count() const { return messages_.size(); }
  // Excludes the responses to account queries.
  std::uint64_t get_report_count() const { return digests_.get_report_count(); }
  // Appends a sequenced packet. `sequence` counts from 1.
  void append_message(Bytes& output, std::uint64_t sequence) const;

 private:
  struct OutboundMessage {
    std::uint8_t size = 0;
    std::array<std::uint8_t, 87> bytes{};
  };

  struct QueuedOrder {
    OrderMessage message;
    Timestamp read_time = 0;
    Timestamp arrival_time = 0;
    std::uint64_t committed_count = 0;             // At read_time.
    std::optional<AccountQueryResponse> response;  // Of an Account Query, which has no `message`.

    // An order does not wait for a real clock that has stepped back.
    Timestamp get_arrival_time(Timestamp now) const { return read_time > now ? now : arrival_time; }
  };

  struct DeferredMessage {
    Bytes bytes;
    Timestamp read_time = 0;
    bool is_overload = false;
    std::uint64_t committed_count = 0;
  };

  struct OpenOrder {
    Token token = 0;
    std::uint32_t open_shares = 0;  // 0 until the order is accepted.
  };

  // `order` was parsed last, from `message`. Returns false, and changes nothing, if it reuses the token of a replace
  // that has no answer yet.
  bool queue_order(OrderMessage order, ByteSpan message, Timestamp read_time, bool is_overload,
                   std::uint64_t committed_count);
  // Returns false, and changes nothing, unless `message` is an Account Query.
  bool queue_account_query(ByteSpan message, Timestamp read_time);
  void queue_deferred_messages();
  void write_order(const QueuedOrder& queued_order);
  void write_report(const Report& report);
  void write_entry(const SessionEntry& entry);
  // The state change of an entry, whether it is new or recovered.
  void apply_entry(const SessionEntry& entry);
  void apply_order(const Output& output);
  void apply_report(const ReportInput& input);
  void apply_frontier();
  void apply_end(const SessionEnd& end);
  void update_open_order(const ReportInput& input);
  void sequence_report(const Report& report);
  void sequence_response(const AccountQueryResponse& response);
  // Takes the message in scratch_.
  void sequence_message();
  Timestamp get_last_delivery_time() const { return log_.get_position().last_delivery_time; }

  std::size_t max_open_order_count_;
  VenueExchange exchange_;
  ClientTokens tokens_;
  const OuchCodec& codec_;
  SpillLog<OutboundMessage> messages_;
  ArrivalPacer pacer_;
  std::deque<QueuedOrder> queue_;
  std::deque<DeferredMessage> deferred_messages_;  // They follow queue_. queue_order has refused the first.
  VenueLog log_;
  std::set<Token> unanswered_replacements_;      // Of the current record.
  std::vector<AccountQueryResponse> responses_;  // They follow the reports of the running exchange.
  std::uint64_t committed_count_ = UINT64_MAX;
  std::uint64_t checkpoint_size_ = 0;
  Token last_written_token_ = 0;
  Token last_answered_token_ = 0;
  std::map<ClientOrderId, OpenOrder> open_orders_;
  Timestamp time_;
  Timestamp next_report_time_ = 0;
  ClientDigests digests_;
  Bytes record_;
  Bytes stamp_entries_;  // Of the running exchange. A halt omits them, because its orders never reached the venue.
  Bytes scratch_;
  bool has_day_ended_ = false;
  bool is_ended_ = false;
};

}  // namespace lomond
