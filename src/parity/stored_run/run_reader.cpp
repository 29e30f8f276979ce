#include "parity/stored_run/run_reader.h"

#include "base/hash.h"
#include "base/parallel.h"
#include "feed/sequencer/feed_writer.h"
#include "feed/storage/journal_slice_source.h"
#include "io/process.h"
#include "runtime/delivery/listing_filter.h"

namespace lomond {
namespace {

constexpr std::size_t kFeedCheckThreadCount = 4;
constexpr std::size_t kRemoteFeedCheckThreadCount = 16;  // They only wait for the replicas.

RunContents describe_archive(const RunArchive& archive) {
  RunContents contents{.paths = {kPathNames.begin(), kPathNames.end()},
                       .annotations = archive.read_annotations(),
                       .callback_timeout = archive.get_spec().cluster.callback_timeout,
                       .program_hash = archive.get_record().program_hash,
                       .rules = archive.get_record().rules,
                       .strategy_memory_mib = archive.get_spec().cluster.strategy_memory_mib,
                       .has_mixed_builds = archive.get_record().has_mixed_builds};
  if (archive.get_record().kind == RunKind::kBacktest) contents.paths = {"sim"};
  for (const StrategySpec& strategy : archive.get_spec().strategies)
    contents.strategy_names.push_back(strategy.sim.strategy.name);
  if (archive.get_record().kind == RunKind::kServe) contents.paths = {"live"};
  if (archive.get_record().kind == RunKind::kImport) contents.paths = {kProductionPath, "sim"};
  if (archive.get_record().kind == RunKind::kServe || archive.get_record().kind == RunKind::kImport) {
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
                {.path = archive.get_directory(),
                 .builds_directory = archive.get_builds_directory(),
                 .is_journal_remote = archive.is_journal_remote(),
                 .tape_hash = archive.get_record().tape_hash},
                [archive] { return archive.open_store(); }) {
  for (const StrategySpec& strategy : archive.get_spec().strategies) {
    if (!strategy.base_name.empty()) base_names_[strategy.sim.strategy.name] = strategy.base_name;
  }
}

JournalStore& RunReader::get_store() const {
  const std::scoped_lock lock(store_mutex_);
  std::unique_ptr<JournalStore>& store = stores_[std::this_thread::get_id()];
  if (!store) store = lease_cached_store();
  return *store;
}

std::shared_ptr<JournalStore> RunReader::lease_store() const {
  const auto release_store = [this](JournalStore* store) {
    const std::scoped_lock lock(idle_store_mutex_);
    idle_stores_.emplace_back(store);
  };
  std::unique_lock lock(idle_store_mutex_);
  if (idle_stores_.empty()) idle_stores_.push_back(open_store_());
  std::unique_ptr<JournalStore> store = std::move(idle_stores_.back());
  idle_stores_.pop_back();
  lock.unlock();
  return {store.release(), release_store};
}

std::unique_ptr<SliceSource> RunReader::open_slices(const SymbolSelection& selection, bool has_book_index) const {
  auto slices = std::make_unique<JournalSliceSource>(get_store(), ReadMode::kCommitted, selection, has_book_index);
  // The matcher has only the current rules.
  return convert_slices(std::move(slices), has_book_index ? kCurrentRules : get_contents().rules);
}

bool RunReader::is_feed_sealed(const SymbolSelection& selection) const {
  if (location_.is_feed_checked_by_caller) return true;
  check_tape_hash();
  if (!check_feed_stream(manifest_check_, kManifestStream)) return false;
  PartitionSet selected_partitions;
  selected_partitions.set(get_partition(Listing().locate));
  ListingFilter filter(selection);
  for (const Listing& listing : filter.select_listings(catalog_.get_listings()))
    selected_partitions.set(get_partition(listing.locate));
  std::vector<PartitionId> partitions;
  std::vector<PartitionId> unread_partitions;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (!selected_partitions[partition] || !used_partitions_[partition]) continue;
    partitions.push_back(partition);
    if (!partition_checks_[partition].is_started) unread_partitions.push_back(partition);
  }
  // Callers that need the same partitions divide them, instead of waiting for each other at every one.
  const std::size_t thread_count = location_.is_journal_remote ? kRemoteFeedCheckThreadCount : kFeedCheckThreadCount;
  run_in_parallel(unread_partitions.size(), thread_count, [&](std::size_t index) {
    FeedVerification& check = partition_checks_[unread_partitions[index]];
    if (!check.is_started) read_feed_stream(check, get_chunk_stream(unread_partitions[index]));
  });
  return std::ranges::all_of(partitions, [&](PartitionId partition) {
    return check_feed_stream(partition_checks_[partition], get_chunk_stream(partition));
  });
}

const Catalog& RunReader::get_catalog() const {
  check_feed_stream(manifest_check_, kManifestStream);
  return catalog_;
}

std::shared_ptr<const Catalog> RunReader::read_catalog_until(Timestamp time) const {
  if (manifest_check_.is_started) return {std::shared_ptr<void>(), &get_catalog()};
  auto catalog = std::make_shared<Catalog>();
  for (JournalChunkSource source(get_store(), ReadMode::kCommitted); !catalog->find_slice(time);)
    catalog->add_manifest(source.require_manifest());
  return catalog;
}

std::uint64_t RunReader::get_feed_digest() const {
  check_feed_stream(manifest_check_, kManifestStream);
  return feed_digest_;
}

std::optional<std::uint64_t> RunReader::read_tape_hash() const {
  const std::scoped_lock lock(tape_hash_mutex_);
  if (!tape_hash_) tape_hash_ = read_journalled_tape_hash(*lease_store());
  return tape_hash_;
}

void RunReader::check_tape_hash() const {
  if (!location_.tape_hash) return;
  if (const std::optional<std::uint64_t> hash = read_tape_hash(); hash && hash != location_.tape_hash)
    throw Error("the sequencer read a tape with hash {:016x}; expected {:016x}", *hash, *location_.tape_hash);
}

void RunReader::add_manifest(const SliceManifest& manifest) const {
  catalog_.add_manifest(manifest);
  feed_digest_ = mix_bits(feed_digest_ ^ static_cast<std::uint64_t>(manifest.info.end_time));
  for (const ChunkInfo& chunk : manifest.chunks) {
    used_partitions_.set(chunk.partition);
    feed_digest_ = mix_bits(feed_digest_ ^ chunk.hash);
  }
}

void RunReader::read_feed_stream(FeedVerification& check, const std::string& stream) const {
  std::call_once(check.once, [&] {
    check.is_started = true;
    try {
      const auto store = lease_store();
      const auto source = store->open_source(stream, 0, ReadMode::kCommitted);
      if (&check == &manifest_check_) {
        while (const auto record = source->read_record()) add_manifest(decode_manifest(*record));
      } else {
        source->verify_remaining_records();
      }
      check.is_sealed = source->is_sealed();
    } catch (const Error& error) {
      check.error = error.what();
    }
  });
}

bool RunReader::check_feed_stream(FeedVerification& check, const std::string& stream) const {
  read_feed_stream(check, stream);
  if (!check.error.empty()) throw Error("{}", check.error);
  return check.is_sealed;
}

}  // namespace lomond
