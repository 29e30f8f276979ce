#include "parity/report/saved_results.h"

#include "base/codec.h"
#include "base/hash.h"

namespace lomond {
namespace {

constexpr std::uint32_t kSavedResultsVersion = 1;

std::string format_results_header(ByteSpan body, std::uint64_t seed) {
  return fmt::format("lomond results, version {}, {:016x}\n", kSavedResultsVersion, hash_bytes(body, seed));
}

}  // namespace

SavedResults::SavedResults(const RunArchive& archive, const StoredOutcome* previous)
    : path_(archive.get_directory() / "results.bin"),
      strategy_count_(archive.get_spec().strategies.size()),
      checksum_seed_(hash_bytes(encode_value(archive.get_record().run_id, get_program_hash(),
                                             previous != nullptr ? previous->directory : std::string()))) {
  for (const StrategySpec& strategy : archive.get_spec().strategies)
    checksum_seed_ = hash_bytes(encode_value(strategy.limits), checksum_seed_);
}

OptionalResults SavedResults::read_results() const {
  const std::string content = std::filesystem::exists(path_) ? read_file(path_) : "";
  const ByteSpan body = to_bytes(content).subspan(content.find('\n') + 1);
  if (!content.starts_with(format_results_header(body, checksum_seed_))) return OptionalResults(strategy_count_);
  return decode_value<OptionalResults>(body);
}

void SavedResults::write_results(const OptionalResults& results) const {
  const Bytes body = encode_value(results);
  replace_file_durably(path_, format_results_header(body, checksum_seed_).append(to_text(body)));
}

}  // namespace lomond
