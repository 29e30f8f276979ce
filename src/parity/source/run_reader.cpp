#include "parity/source/run_reader.h"

#include "base/hash.h"
#include "feed/journal_slice_source.h"
#include "io/process.h"
#include "runtime/listing_filter.h"

namespace lomond {
namespace {

RunContents describe_archive(const RunArchive& archive) {
  RunContents contents{.paths = {kPathNames.begin(), kPathNames.end()},
                       .annotations = archive.read_annotations(),
                       .callback_timeout = archive.get_spec().cluster.callback_timeout,
                       .program_hash = archive.get_record().program_hash,
                       .rules = archive.get_record().rules,
                       .strategy_memory_mib = archive.get_spec().cluster.strategy_memory_mib};
  if (archive.get_record().kind == RunKind::kBacktest) contents.paths = {"sim"};
  for (const StrategySpec& strategy : archive.get_spec().strategies)
    contents.strategy_names.push_back(strategy.sim.strategy.name);
  if (archive.get_record().kind == RunKind::kServe) {
    contents.paths = {"live"};
    for (const OutsideSession& session : archive.get_spec().sessions)
      contents.strategy_names.push_back(session.username);
  }
  std::ranges::sort(contents.strategy_names);
  return contents;
}

}  // namespace

RunReader::RunReader(RunContents contents, RunLocation location, RunArchive::StoreOpener open_store)
    : contents_(std::move(contents)), location_(std::move(location)), open_store_(std::move(open_store)) {
  raise_descriptor_limit();
  for (const std::string& name : contents_.strategy_names) base_names_[name] = name;
}

RunReader::RunReader(const RunArchive& archive)
    : RunReader(describe_archive(archive),
                {archive.get_directory(), archive.get_builds_directory(), archive.is_journal_remote()},
                [archive] { return archive.open_store(); }) {
  for (const StrategySpec& strategy : archive.get_spec().strategies) {
    if (!strategy.base_name.empty()) base_names_[strategy.sim.strategy.name] = strategy.base_name;
  }
}

JournalStore& RunReader::get_store() const {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<JournalStore>& store = stores_[std::this_thread::get_id()];
  if (!store) store = open_store_();
  return *store;
}

std::unique_ptr<SliceSource> RunReader::open_slices(const SymbolSelection& selection, bool has_book_index) const {
  return std::make_unique<JournalSliceSource>(get_store(), ReadMode::kCommitted, selection, has_book_index);
}

bool RunReader::is_feed_sealed(const SymbolSelection& selection) const {
  const auto is_partition_sealed = [&](const Listing& listing) {
    const PartitionId partition = get_partition(listing.locate);
    return !used_partitions_[partition] || check_feed_stream(partition_checks_[partition], get_chunk_stream(partition));
  };
  ListingFilter filter(selection);
  return check_feed_stream(manifest_check_, kManifestStream) && is_partition_sealed(Listing()) &&
         std::ranges::all_of(filter.select_listings(listings_), is_partition_sealed);
}

std::uint64_t RunReader::get_feed_digest() const {
  check_feed_stream(manifest_check_, kManifestStream);
  return feed_digest_;
}

bool RunReader::check_feed_stream(FeedCheck& check, const std::string& stream) const {
  std::call_once(check.once, [&] {
    try {
      const auto source = get_store().open_source(stream, 0, ReadMode::kCommitted);
      // Reading a record verifies its checksum.
      while (const auto record = source->read_record()) {
        if (&check != &manifest_check_) continue;
        const SliceManifest manifest = decode_manifest(*record);
        std::ranges::copy(manifest.new_listings, std::back_inserter(listings_));
        feed_digest_ = mix_bits(feed_digest_ ^ static_cast<std::uint64_t>(manifest.info.end_time));
        for (const ChunkInfo& chunk : manifest.chunks) {
          used_partitions_.set(chunk.partition);
          feed_digest_ = mix_bits(feed_digest_ ^ chunk.hash);
        }
      }
      check.is_sealed = source->is_sealed();
    } catch (const Error& error) {
      check.error = error.what();
    }
  });
  if (!check.error.empty()) throw Error("{}", check.error);
  return check.is_sealed;
}

}  // namespace lomond
