// tape-profile.bin: the instruments' message shares with which a cluster run was placed.
#pragma once

#include "base/codec.h"
#include "cluster/placement/load_model.h"

namespace lomond {

void write_tape_profile(const Path& run_directory, const TapeProfile& profile);
// As read_tape_profile. If tape_path is an earlier run with an intact tape-profile.bin, it reads only that file.
TapeProfile load_tape_profile(const Path& tape_path);

void encode_tape_profile(const TapeProfile& profile, Bytes& output);
// Reads to the end of `decoder`. Throws Error for malformed input.
TapeProfile decode_tape_profile(Decoder& decoder);

}  // namespace lomond
