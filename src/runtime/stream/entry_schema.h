// The stored form of a session's header and entries. SessionHeader and SessionEnd are tagged and can gain fields. The
// other entries are positional, for speed: a new layout of one needs a new entry index in session_reader.cpp.
#pragma once

#include "runtime/stream/config_schema.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

// clang-format off
template <> struct Schema<SessionHeader> : StructSchema<Positional{2},
    Field<1, &SessionHeader::config>,
    Field<2, &SessionHeader::is_replay>,
    Field<3, &SessionHeader::rules>> {};

template <> struct Schema<Side> : EnumSchema<
    Side::kBuy,
    Side::kSell> {};

template <> struct Schema<OrderAction> : EnumSchema<
    OrderAction::kEnter,
    OrderAction::kReplace,
    OrderAction::kCancel,
    OrderAction::kModify> {};

template <> struct Schema<ReportType> : EnumSchema<
    ReportType::kAccepted,
    ReportType::kRejected,
    ReportType::kReplaced,
    ReportType::kFilled,
    ReportType::kCanceled,
    ReportType::kSystem> {};

template <> struct Schema<OrderMessage> : StructSchema<Positional{9},
    Field<1, &OrderMessage::action>,
    Field<2, &OrderMessage::token>,
    Field<3, &OrderMessage::existing_token>,
    Field<4, &OrderMessage::symbol>,
    Field<5, &OrderMessage::side>,
    Field<6, &OrderMessage::shares>,
    Field<7, &OrderMessage::price>,
    Field<8, &OrderMessage::time_in_force>,
    Field<9, &OrderMessage::display>> {};

template <> struct Schema<Report> : StructSchema<Positional{12},
    Field<1, &Report::type>,
    Field<2, &Report::timestamp>,
    Field<3, &Report::token>,
    Field<4, &Report::previous_token>,
    Field<5, &Report::symbol>,
    Field<6, &Report::side>,
    Field<7, &Report::shares>,
    Field<8, &Report::price>,
    Field<9, &Report::time_in_force>,
    Field<10, &Report::display>,
    Field<11, &Report::code>,
    Field<12, &Report::reference>> {};

template <> struct Schema<ReportInput> : StructSchema<Positional{5},
    Field<1, &ReportInput::report>,
    Field<2, &ReportInput::delay>,
    Field<3, &ReportInput::client_order_id>,
    Field<4, &ReportInput::symbol>,
    Field<5, &ReportInput::side>> {};

template <> struct Schema<SavedForecast> : StructSchema<Positional{2},
    Field<1, &SavedForecast::report_count>,
    Field<2, &SavedForecast::reports>> {};

template <> struct Schema<OrderOutput> : StructSchema<Positional{2},
    Field<1, &OrderOutput::client_order_id>,
    Field<2, &OrderOutput::message>> {};

template <> struct Schema<TimerOutput> : StructSchema<Positional{4},
    Field<1, &TimerOutput::timer_id>,
    Field<2, &TimerOutput::deadline>,
    Field<3, &TimerOutput::period>,
    Field<4, &TimerOutput::is_cancel>> {};

template <> struct Schema<SignalOutput> : StructSchema<Positional{2},
    Field<1, &SignalOutput::name>,
    Field<2, &SignalOutput::value_bits>> {};

template <> struct Schema<FailedCheck> : StructSchema<Positional{4},
    Field<1, &FailedCheck::name>,
    Field<2, &FailedCheck::symbol>,
    Field<3, &FailedCheck::believed_position>,
    Field<4, &FailedCheck::actual_position>> {};

template <> struct Schema<Output> : StructSchema<Positional{3},
    Field<1, &Output::input_count>,
    Field<2, &Output::time>,
    Field<3, &Output::command>> {};

template <> struct Schema<DeliveredReports> : StructSchema<Positional{1},
    Field<1, &DeliveredReports::report_count>> {};

template <> struct Schema<PredictedOrder> : StructSchema<Positional{2},
    Field<1, &PredictedOrder::arrival_time>,
    Field<2, &PredictedOrder::output>> {};

template <> struct Schema<SavedPrediction> : StructSchema<Positional{4},
    Field<1, &SavedPrediction::order_count>,
    Field<2, &SavedPrediction::end_time>,
    Field<3, &SavedPrediction::orders>,
    Field<4, &SavedPrediction::timers>> {};

template <> struct Schema<PredictionMode> : StructSchema<Positional{1},
    Field<1, &PredictionMode::is_reproducible>> {};

template <> struct Schema<CheckpointDigest> : StructSchema<Positional{1},
    Field<1, &CheckpointDigest::hash>> {};

template <> struct Schema<InheritedTimer> : StructSchema<Positional{1},
    Field<1, &InheritedTimer::output>> {};

template <> struct Schema<DeliveryStamp> : StructSchema<Positional{2},
    Field<1, &DeliveryStamp::time>,
    Field<2, &DeliveryStamp::feed_end_time>> {};

template <> struct Schema<ArrivalStamp> : StructSchema<Positional{1},
    Field<1, &ArrivalStamp::time>> {};

template <> struct Schema<ClientToken> : StructSchema<Positional{3},
    Field<1, &ClientToken::text>,
    Field<2, &ClientToken::firm>,
    Field<3, &ClientToken::capacity>> {};

template <> struct Schema<ClientOrderLabel> : StructSchema<Positional{1},
    Field<1, &ClientOrderLabel::text>> {};

template <> struct Schema<AccountQueryResponse> : StructSchema<Positional{3},
    Field<1, &AccountQueryResponse::time>,
    Field<2, &AccountQueryResponse::next_number>,
    Field<3, &AccountQueryResponse::index>> {};

template <> struct Schema<VenueCheckpoint> : StructSchema<Positional{7},
    Field<1, &VenueCheckpoint::slice_index>,
    Field<2, &VenueCheckpoint::watermark>,
    Field<3, &VenueCheckpoint::last_arrival_time>,
    Field<4, &VenueCheckpoint::last_delivery_time>,
    Field<5, &VenueCheckpoint::order_count>,
    Field<6, &VenueCheckpoint::report_count>,
    Field<7, &VenueCheckpoint::state>> {};

template <> struct Schema<ReplayPosition> : StructSchema<Positional{1},
    Field<1, &ReplayPosition::record_count>> {};

template <> struct Schema<PendingTimer> : StructSchema<Positional{5},
    Field<1, &PendingTimer::due_time>,
    Field<2, &PendingTimer::timer_id>,
    Field<3, &PendingTimer::deadline>,
    Field<4, &PendingTimer::period>,
    Field<5, &PendingTimer::tick_count>> {};

template <> struct Schema<QueuePosition> : StructSchema<Positional{9},
    Field<1, &QueuePosition::input_count>,
    Field<2, &QueuePosition::feed_count>,
    Field<3, &QueuePosition::report_count>,
    Field<4, &QueuePosition::one_shot_timer_count>,
    Field<5, &QueuePosition::time>,
    Field<6, &QueuePosition::last_feed_time>,
    Field<7, &QueuePosition::next_key>,
    Field<8, &QueuePosition::is_closed>,
    Field<9, &QueuePosition::timers>> {};

template <> struct Schema<Mark> : StructSchema<Positional{3},
    Field<1, &Mark::position>,
    Field<2, &Mark::input_digest>,
    Field<3, &Mark::output_digest>> {};

template <> struct Schema<Frontier> : StructSchema<Positional{1},
    Field<1, &Frontier::input_count>> {};

template <> struct Schema<FrontierDigest> : StructSchema<Positional{1},
    Field<1, &FrontierDigest::bits>> {};

template <> struct Schema<TradingTotals> : StructSchema<Positional{4},
    Field<1, &TradingTotals::order_messages>,
    Field<2, &TradingTotals::fills>,
    Field<3, &TradingTotals::cancel_fill_races>,
    Field<4, &TradingTotals::peak_orders_in_flight>> {};

template <> struct Schema<CheckTotals> : StructSchema<Positional{0},
    Field<1, &CheckTotals::position_checks>,
    Field<2, &CheckTotals::invariant_checks>,
    Field<3, &CheckTotals::failed_checks>,
    Field<4, &CheckTotals::subjects>> {};

template <> struct Schema<HaltCause> : EnumSchema<
    HaltCause::kStrategyFailure,
    HaltCause::kNondeterminism,
    HaltCause::kVenue,
    HaltCause::kAdapter,
    HaltCause::kFeedOrder,
    HaltCause::kMisdelivery,
    HaltCause::kWorkerFailure> {};

template <> struct Schema<Halt> : StructSchema<Positional{3},
    Field<1, &Halt::cause>,
    Field<2, &Halt::event_index>,
    Field<3, &Halt::reason>,
    Field<4, &Halt::is_at_input>,
    Field<5, &Halt::report_count>,
    Field<6, &Halt::failed_check>> {};

template <> struct Schema<FeedChecksum> : StructSchema<Positional{0},
    Field<1, &FeedChecksum::end_key>,
    Field<2, &FeedChecksum::sum>,
    Field<3, &FeedChecksum::weighted_sum>> {};

template <> struct Schema<SessionEnd> : StructSchema<Positional{4},
    Field<1, &SessionEnd::halt>,
    Field<2, &SessionEnd::mark>,
    Field<3, &SessionEnd::totals>,
    Field<4, &SessionEnd::profit>,
    Field<5, &SessionEnd::restored_event_indices>,
    Field<6, &SessionEnd::checks>,
    Field<7, &SessionEnd::feed_checksums>,
    Field<8, &SessionEnd::recomputed_from_event>> {};
// clang-format on

}  // namespace lomond
