// The stored form of a session's settings, in run.bin and in the session's header.
#pragma once

#include "format/schema.h"
#include "runtime/stream/session_config.h"

namespace lomond {

// clang-format off
template <> struct Schema<SharedInput> : StructSchema<Positional{0},
    Field<1, &SharedInput::hash>,
    Field<2, &SharedInput::size>> {};

template <> struct Schema<DelayDistribution::Kind> : EnumSchema<
    DelayDistribution::Kind::kConstant,
    DelayDistribution::Kind::kLogUniform,
    DelayDistribution::Kind::kEmpirical,
    DelayDistribution::Kind::kTimed> {};

template <> struct Schema<DelayDistribution> : StructSchema<Positional{2},
    Field<1, &DelayDistribution::kind>,
    Field<2, &DelayDistribution::values>,
    Field<3, &DelayDistribution::shared_samples>> {
  static void check_value(const DelayDistribution& distribution);
};

template <> struct Schema<EnvironmentConfig> : StructSchema<Positional{7},
    Field<1, &EnvironmentConfig::order_delay>,
    Field<2, &EnvironmentConfig::report_delay>,
    Field<3, &EnvironmentConfig::feed_delay>,
    Field<4, &EnvironmentConfig::feed_loss>,
    Field<5, &EnvironmentConfig::recovery_delay>,
    Field<6, &EnvironmentConfig::timer_delay>,
    Field<7, &EnvironmentConfig::clock_offset>,
    Field<8, &EnvironmentConfig::compute_delay>> {
  static void check_value(const EnvironmentConfig& environment);
};

template <> struct Schema<Parameter> : StructSchema<Positional{3},
    Field<1, &Parameter::name>,
    Field<2, &Parameter::value>,
    Field<3, &Parameter::file_content>,
    Field<4, &Parameter::shared_file>> {};

template <> struct Schema<StartingPosition> : StructSchema<Positional{2},
    Field<1, &StartingPosition::symbol>,
    Field<2, &StartingPosition::quantity>,
    Field<3, &StartingPosition::price>> {};

template <> struct Schema<SymbolSelection> : StructSchema<Positional{2},
    Field<1, &SymbolSelection::is_all>,
    Field<2, &SymbolSelection::symbols>> {};

template <> struct Schema<StrategyKind> : EnumSchema<
    StrategyKind::kBundled,
    StrategyKind::kLibrary,
    StrategyKind::kPython> {};

template <> struct Schema<InstalledPackage> : StructSchema<Positional{0},
    Field<1, &InstalledPackage::name>,
    Field<2, &InstalledPackage::hash>> {};

template <> struct Schema<StrategyConfig> : StructSchema<Positional{10},
    Field<1, &StrategyConfig::name>,
    Field<2, &StrategyConfig::kind>,
    Field<3, &StrategyConfig::build>,
    Field<4, &StrategyConfig::symbols>,
    Field<5, &StrategyConfig::parameters>,
    Field<6, &StrategyConfig::start_time>,
    Field<7, &StrategyConfig::starting_positions>,
    Field<8, &StrategyConfig::maker_fee>,
    Field<9, &StrategyConfig::taker_fee>,
    Field<10, &StrategyConfig::seed>,
    Field<11, &StrategyConfig::random_name>,
    Field<12, &StrategyConfig::installed_packages>,
    Field<13, &StrategyConfig::python_executable>> {};

template <> struct Schema<VenueLimits> : StructSchema<Positional{5},
    Field<1, &VenueLimits::throttle_rate>,
    Field<2, &VenueLimits::throttle_burst>,
    Field<3, &VenueLimits::max_order_quantity>,
    Field<4, &VenueLimits::max_open_orders>,
    Field<5, &VenueLimits::max_position>> {};

template <> struct Schema<ClockMode> : EnumSchema<
    ClockMode::kVirtual,
    ClockMode::kWall> {};

template <> struct Schema<SessionConfig> : StructSchema<Positional{5},
    Field<1, &SessionConfig::strategy>,
    Field<2, &SessionConfig::limits>,
    Field<3, &SessionConfig::environment>,
    Field<4, &SessionConfig::environment_seed>,
    Field<5, &SessionConfig::clock>,
    Field<6, &SessionConfig::delay_name>> {};
// clang-format on

}  // namespace lomond
