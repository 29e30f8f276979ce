#include "parity/report/saved_results.h"

#include "base/codec.h"
#include "base/hash.h"
#include "base/log.h"

namespace lomond {
namespace {

constexpr std::uint32_t kSavedResultsVersion = 1;

std::string format_results_header(ByteSpan body, std::uint64_t seed) {
  return fmt::format("lomond results, version {}, {:016x}\n", kSavedResultsVersion, hash_bytes(body, seed));
}

}  // namespace

SavedResults::SavedResults(const RunArchive& archive)
    : directory_(archive.get_directory() / "pending-results"),
      checksum_seed_(hash_bytes(
          encode_value(archive.get_record().run_id, get_program_hash(), archive.get_spec().session_limits))) {
  for (const StrategySpec& strategy : archive.get_spec().strategies)
    checksum_seed_ = hash_bytes(encode_value(strategy.limits), checksum_seed_);
}

std::optional<StrategyResult> SavedResults::read_result(std::size_t strategy_index) const {
  const Path path = get_result_path(strategy_index);
  std::string content;
  try {
    if (std::filesystem::exists(path)) content = read_file(path);
  } catch (const std::exception& error) {
    log_error("a saved result is unreadable: {}", error.what());
  }
  const ByteSpan body = to_bytes(content).subspan(content.find('\n') + 1);
  if (!content.starts_with(format_results_header(body, checksum_seed_))) return std::nullopt;
  return decode_value<StrategyResult>(body);
}

void SavedResults::write_result(std::size_t strategy_index, const StrategyResult& result) const {
  const Bytes body = encode_value(result);
  try {
    std::filesystem::create_directory(directory_);
    replace_file_durably(get_result_path(strategy_index),
                         format_results_header(body, checksum_seed_).append(to_text(body)));
  } catch (const std::exception& error) {
    log_error("a result is not saved for a repeated command: {}", error.what());
  }
}

void SavedResults::remove_results() const {
  std::error_code error;  // Nothing reads them once the summary is final.
  std::filesystem::remove_all(directory_, error);
}

}  // namespace lomond
