#include "cluster/launcher/preflight/stored_tape_profile.h"

#include "base/hash.h"
#include "io/file.h"

namespace lomond {
namespace {

constexpr const char* kTapeProfileFile = "tape-profile.bin";
constexpr std::uint32_t kTapeProfileVersion = 1;

}  // namespace

void write_tape_profile(const Path& run_directory, const TapeProfile& profile) {
  Bytes entries;
  encode_tape_profile(profile, entries);
  Bytes content = encode_value(kTapeProfileVersion, hash_bytes(entries));
  append_bytes(content, entries);
  replace_file(run_directory / kTapeProfileFile, to_text(content));
}

TapeProfile load_tape_profile(const Path& tape_path) {
  try {
    const std::string content = read_file(tape_path / kTapeProfileFile);
    Decoder decoder(to_bytes(content));
    const auto version = decoder.read<std::uint32_t>();
    const auto hash = decoder.read<std::uint64_t>();
    if (version == kTapeProfileVersion && hash == hash_bytes(decoder.get_remainder()))
      return decode_tape_profile(decoder);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): tapes, local runs and those of earlier releases lack it.
  }
  return read_tape_profile(tape_path);
}

void encode_tape_profile(const TapeProfile& profile, Bytes& output) {
  for (const auto& [symbol, activity] : profile) Encoder(output).write(symbol, activity);
}

TapeProfile decode_tape_profile(Decoder& decoder) {
  TapeProfile profile;
  while (!decoder.is_at_end()) {
    const auto symbol = decoder.read<std::string>();
    decoder.read_into(profile[symbol]);
  }
  return profile;
}

}  // namespace lomond
