// The stored form of run.bin.
#pragma once

#include "runtime/stream/config_schema.h"
#include "spec/run_record.h"

namespace lomond {

// clang-format off
template <> struct Schema<GroupAssignment> : StructSchema<Positional{0},
    Field<1, &GroupAssignment::owner>,
    Field<2, &GroupAssignment::group_index>> {};

template <> struct Schema<ClusterShape> : StructSchema<Positional{10},
    Field<1, &ClusterShape::engines>,
    Field<2, &ClusterShape::gateways>,
    Field<3, &ClusterShape::hosts>,
    Field<4, &ClusterShape::journal_groups>,
    Field<5, &ClusterShape::slice_messages>,
    Field<6, &ClusterShape::window_slices>,
    Field<7, &ClusterShape::checkpoint_slices>,
    Field<8, &ClusterShape::is_unicast>,
    Field<9, &ClusterShape::failure_timeout>,
    Field<10, &ClusterShape::callback_timeout>,
    Field<11, &ClusterShape::strategy_memory_mib>,
    Field<12, &ClusterShape::strategy_log_mib>,
    Field<13, &ClusterShape::has_predictors>,
    Field<14, &ClusterShape::prediction_directory>,
    Field<15, &ClusterShape::journal_assignments>,
    Field<16, &ClusterShape::home_groups>,
    Field<17, &ClusterShape::sim_hosts>,
    Field<18, &ClusterShape::publishers>,
    Field<19, &ClusterShape::idle_publishers>,
    Field<20, &ClusterShape::batch_size>,
    Field<21, &ClusterShape::busy_publishers>> {};

template <> struct Schema<PacketFaultRates> : StructSchema<Positional{5},
    Field<1, &PacketFaultRates::loss>,
    Field<2, &PacketFaultRates::burst_loss>,
    Field<3, &PacketFaultRates::burst_length>,
    Field<4, &PacketFaultRates::duplication>,
    Field<5, &PacketFaultRates::reordering>> {};

template <> struct Schema<FaultAction> : EnumSchema<
    FaultAction::kKill,
    FaultAction::kKillWorker,
    FaultAction::kPause,
    FaultAction::kPartition,
    FaultAction::kBlockSend,
    FaultAction::kBlockReceive,
    FaultAction::kReset,
    FaultAction::kWipeDisk,
    FaultAction::kRollBackDisk,
    FaultAction::kSlowDisk,
    FaultAction::kPowerLoss, FaultAction::kStallDisk> {};

template <> struct Schema<FaultEvent> : StructSchema<Positional{6},
    Field<1, &FaultEvent::action>,
    Field<2, &FaultEvent::node>,
    Field<3, &FaultEvent::progress>,
    Field<4, &FaultEvent::time>,
    Field<5, &FaultEvent::delay>,
    Field<6, &FaultEvent::duration>> {};

template <> struct Schema<FaultConfig> : StructSchema<Positional{4},
    Field<1, &FaultConfig::packets>,
    Field<2, &FaultConfig::events>,
    Field<3, &FaultConfig::random_events>,
    Field<4, &FaultConfig::seed>> {};

template <> struct Schema<WallClockConfig> : StructSchema<Positional{4},
    Field<1, &WallClockConfig::speed>,
    Field<2, &WallClockConfig::start_time>,
    Field<3, &WallClockConfig::end_time>,
    Field<4, &WallClockConfig::tick>> {};

template <> struct Schema<OuchVersion> : EnumSchema<
    OuchVersion::kVersion4,
    OuchVersion::kVersion5> {};

template <> struct Schema<OutsideSession> : StructSchema<Positional{2},
    Field<1, &OutsideSession::username>,
    Field<2, &OutsideSession::password_file>,
    Field<3, &OutsideSession::version>> {};

template <> struct Schema<SymbolLimit> : StructSchema<Positional{0},
    Field<1, &SymbolLimit::symbol>,
    Field<2, &SymbolLimit::limit>> {};

template <> struct Schema<DivergenceLimits> : StructSchema<Positional{2},
    Field<1, &DivergenceLimits::max_position_difference>,
    Field<2, &DivergenceLimits::max_pnl_difference>,
    Field<3, &DivergenceLimits::max_peak_position>,
    Field<4, &DivergenceLimits::max_peak_open_orders>,
    Field<5, &DivergenceLimits::max_peak_position_difference>,
    Field<6, &DivergenceLimits::max_peak_positions>,
    Field<7, &DivergenceLimits::max_peak_notional>,
    Field<8, &DivergenceLimits::max_rejects>,
    Field<9, &DivergenceLimits::min_order_messages>> {};

template <> struct Schema<FirmLimits> : StructSchema<Positional{0},
    Field<1, &FirmLimits::max_peak_position>,
    Field<2, &FirmLimits::max_peak_notional>,
    Field<3, &FirmLimits::max_self_crosses>> {};

template <> struct Schema<StrategySpec> : StructSchema<Positional{5},
    Field<1, &StrategySpec::sim>,
    Field<2, &StrategySpec::live>,
    Field<3, &StrategySpec::limits>,
    Field<4, &StrategySpec::build_path>,
    Field<5, &StrategySpec::location>,
    Field<6, &StrategySpec::host_index>,
    Field<7, &StrategySpec::base_name>,
    Field<8, &StrategySpec::loaded_paths>,
    Field<9, &StrategySpec::rejection>,
    Field<10, &StrategySpec::previous_step_count>,
    Field<11, &StrategySpec::has_constructor_failed>,
    Field<12, &StrategySpec::is_trace_partial>,
    Field<13, &StrategySpec::sim_host_index>,
    Field<14, &StrategySpec::library_imports>> {};

template <> struct Schema<RunSpec> : StructSchema<Positional{11},
    Field<1, &RunSpec::text>,
    Field<2, &RunSpec::tape_path>,
    Field<3, &RunSpec::seed>,
    Field<4, &RunSpec::clock>,
    Field<5, &RunSpec::wall>,
    Field<6, &RunSpec::cluster>,
    Field<7, &RunSpec::faults>,
    Field<8, &RunSpec::venue>,
    Field<9, &RunSpec::feed_loss>,
    Field<10, &RunSpec::strategies>,
    Field<11, &RunSpec::sessions>,
    Field<12, &RunSpec::session_limits>,
    Field<13, &RunSpec::firm_limits>> {};

template <> struct Schema<RunKind> : EnumSchema<
    RunKind::kParity,
    RunKind::kBacktest,
    RunKind::kServe,
    RunKind::kImport> {};

template <> struct Schema<RunRecord> : StructSchema<Positional{6},
    Field<1, &RunRecord::kind>,
    Field<2, &RunRecord::run_id>,
    Field<3, &RunRecord::program_hash>,
    Field<4, &RunRecord::tape_fingerprint>,
    Field<5, &RunRecord::cluster_file>,
    Field<6, &RunRecord::spec>,
    Field<7, &RunRecord::rules>,
    Field<8, &RunRecord::recovery_state_version>,
    Field<9, &RunRecord::tape_hash>,
    Field<10, &RunRecord::start_time>,
    Field<11, &RunRecord::has_journal_identity>,
    Field<12, &RunRecord::has_mixed_builds>> {};
// clang-format on

}  // namespace lomond
