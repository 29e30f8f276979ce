// The index of a bundle and its stored form.
#pragma once

#include "format/schema.h"
#include "parity/stored_run/run_reader.h"

namespace lomond {

struct BlockExtent {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint64_t hash = 0;
};

struct RecordBlock {
  BlockExtent extent;
  std::uint64_t record_count = 0;
};

struct BundleStream {
  std::string name;
  std::vector<RecordBlock> blocks;
  bool is_sealed = false;
};

struct BundleIndex {
  RunContents contents;
  std::string build_name;  // Empty for a bundled strategy type.
  std::string build;
  std::vector<BundleStream> streams;
  std::vector<Bytes> shared_inputs;
};

// clang-format off
template <> struct Schema<Annotation> : StructSchema<Positional{2},
    Field<1, &Annotation::time>,
    Field<2, &Annotation::text>> {};

template <> struct Schema<RunContents> : StructSchema<Positional{5},
    Field<1, &RunContents::paths>,
    Field<2, &RunContents::strategy_names>,
    Field<3, &RunContents::annotations>,
    Field<4, &RunContents::callback_timeout>,
    Field<5, &RunContents::program_hash>,
    Field<6, &RunContents::rules>,
    Field<7, &RunContents::strategy_memory_mib>,
    Field<8, &RunContents::has_mixed_builds>> {};

template <> struct Schema<BlockExtent> : StructSchema<Positional{3},
    Field<1, &BlockExtent::offset>,
    Field<2, &BlockExtent::size>,
    Field<3, &BlockExtent::hash>> {};

template <> struct Schema<RecordBlock> : StructSchema<Positional{2},
    Field<1, &RecordBlock::extent>,
    Field<2, &RecordBlock::record_count>> {};

template <> struct Schema<BundleStream> : StructSchema<Positional{3},
    Field<1, &BundleStream::name>,
    Field<2, &BundleStream::blocks>,
    Field<3, &BundleStream::is_sealed>> {};

template <> struct Schema<BundleIndex> : StructSchema<Positional{4},
    Field<1, &BundleIndex::contents>,
    Field<2, &BundleIndex::build_name>,
    Field<3, &BundleIndex::build>,
    Field<4, &BundleIndex::streams>,
    Field<5, &BundleIndex::shared_inputs>> {};
// clang-format on

}  // namespace lomond
