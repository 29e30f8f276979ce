#include "spec/run_record.h"

#include "base/hash.h"
#include "format/tagged_codec.h"
#include "spec/run_schema.h"

namespace lomond {
namespace {

constexpr std::uint32_t kRunFormatVersion = 2;
constexpr std::uint32_t kPositionalRunVersion = 1;

}  // namespace

JournalIdentity RunRecord::get_journal_identity() const {
  // The output directory of a run on a cluster can only hold the collected copy.
  const bool has_local_replicas = kind != RunKind::kBacktest && kind != RunKind::kImport && cluster_file.empty();
  return {run_id, has_local_replicas ? spec.cluster.get_stream_groups() : StreamGroups{0}, has_journal_identity};
}

Bytes encode_run_record(const RunRecord& record) {
  const Bytes body = encode_tagged(record);
  Bytes content = encode_value(kRunFormatVersion, hash_bytes(body));
  append_bytes(content, body);
  return content;
}

RunRecord decode_run_record(ByteSpan content, const Path& path) {
  try {
    Decoder decoder(content);
    const auto version = decoder.read<std::uint32_t>();
    if (version == 0 || version > kRunFormatVersion) {
      throw InputError("{} has format version {}; this program reads 1 to {}", path.string(), version,
                       kRunFormatVersion);
    }
    const auto checksum = decoder.read<std::uint64_t>();
    const ByteSpan body = decoder.get_remainder();
    if (checksum != hash_bytes(body)) throw Error("it is damaged: its checksum does not match");
    RunRecord record =
        version == kPositionalRunVersion ? decode_positional<RunRecord>(body) : decode_tagged<RunRecord>(body);
    for (StrategySpec& strategy : record.spec.strategies) {
      share_large_inputs(strategy.sim);
      share_large_inputs(strategy.live);
    }
    return record;
  } catch (const InputError&) {
    throw;
  } catch (const Error& error) {
    throw Error("cannot read {}: {}", path.string(), error.what());
  }
}

}  // namespace lomond
