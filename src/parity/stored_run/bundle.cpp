#include "parity/stored_run/bundle.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>

#include "base/compression.h"
#include "base/hash.h"
#include "feed/storage/chunk_codec.h"
#include "format/tagged_codec.h"
#include "io/temporary_directory.h"
#include "parity/stored_run/bundle_schema.h"
#include "parity/stored_run/selected_feed.h"
#include "parity/stored_run/session_coverage.h"
#include "protocol/wire.h"
#include "runtime/stream/session_reader.h"
#include "strategy_package/build_archive.h"

namespace lomond {
namespace {

constexpr std::string_view kBundleMagic = "LOMONDBN";
constexpr std::uint8_t kBundleFormatVersion = 2;
constexpr std::uint8_t kPositionalBundleVersion = 1;
constexpr std::size_t kTrailerSize = 20;
constexpr std::size_t kTargetBlockSize = 256 << 10;
constexpr std::size_t kMaxBlockSize = std::size_t{1} << 30;
constexpr int kCompressionLevel = 3;

class BundleWriter {
 public:
  explicit BundleWriter(const Path& path) : file_(open_file(path, O_WRONLY | O_CREAT | O_TRUNC)) {
    write_bytes(to_bytes(kBundleMagic));
    write_bytes({&kBundleFormatVersion, 1});
  }

  void append_record(const std::string& name, ByteSpan record) {
    PendingStream& pending = streams_[name];
    Encoder(pending.records).write(record);
    ++pending.record_count;
    if (pending.records.size() >= kTargetBlockSize) flush_records(pending);
  }

  void seal_stream(const std::string& name) { streams_[name].stream.is_sealed = true; }

  void finish_bundle(BundleIndex index) {
    for (auto& [name, pending] : streams_) {
      flush_records(pending);
      index.streams.emplace_back(std::move(pending.stream)).name = name;
    }
    const BlockExtent extent = write_block(encode_tagged(index));
    Bytes trailer;
    wire::append_fields(trailer, extent.offset, extent.size, extent.hash);
    write_bytes(trailer);
    check_system_call(fsync(file_.get()), "cannot flush the bundle");
  }

 private:
  struct PendingStream {
    BundleStream stream;
    Bytes records;
    std::uint64_t record_count = 0;
  };

  void flush_records(PendingStream& pending) {
    pending.stream.blocks.push_back({write_block(pending.records), std::exchange(pending.record_count, 0)});
    pending.records.clear();
  }

  BlockExtent write_block(ByteSpan content) {
    Bytes block;
    compress_bytes(content, kCompressionLevel, block);
    const BlockExtent extent{size_, static_cast<std::uint32_t>(block.size()), hash_bytes(block)};
    write_bytes(block);
    return extent;
  }

  void write_bytes(ByteSpan bytes) {
    write_all(file_.get(), bytes);
    size_ += bytes.size();
  }

  FileDescriptor file_;
  std::uint64_t size_ = 0;
  std::map<std::string, PendingStream> streams_;
};

void copy_feed(const RunReader& run, const SymbolSelection& selection, BundleWriter& writer) {
  for (SelectedFeed feed(run, selection); feed.read_slice();) {
    const auto append_record = [&](const std::string& stream, ByteSpan record) {
      writer.append_record(stream, record);
      if (feed.get_manifest().info.is_last) writer.seal_stream(stream);
    };
    append_record(kManifestStream, encode_manifest(feed.get_selected_manifest()));
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      append_record(get_chunk_stream(partition), encode_chunk(feed.get_chunks()[partition]));
    }
  }
}

// Returns whether the stream is proven to have no further record.
bool copy_stream(JournalStore& store, const std::string& stream, BundleWriter& writer) {
  const auto source = store.open_source(stream, 0, ReadMode::kCommitted);
  while (const auto record = source->read_record()) writer.append_record(stream, *record);
  if (source->is_sealed()) writer.seal_stream(stream);
  return source->is_end_proven();
}

void copy_session(JournalStore& store, const std::string& stream, BundleWriter& writer) {
  if (copy_stream(store, stream, writer)) return;
  const auto header = read_session_header(*store.open_source(stream, 0, ReadMode::kCommitted));
  // The bundle's readers would take such a stream for the whole session.
  if (header && get_session_coverage(*header).is_whole_without_seal)
    throw Error("stream {} may have further records, because {}", stream, kUnprovenEndReason);
}

// Any thread may read it.
class BundleFile {
 public:
  explicit BundleFile(const Path& path)
      : path_(path), file_(open_file(path, O_RDONLY)), size_(std::filesystem::file_size(path)) {
    const Bytes header = read_bytes(0, std::min(size_, kBundleMagic.size() + 1));
    if (size_ < kTrailerSize || !to_text(header).starts_with(kBundleMagic)) {
      throw InputError("{} is neither the output directory of a run nor a bundle", path_);
    }
    const std::uint8_t version = header.back();
    if (version == 0 || version > kBundleFormatVersion) {
      throw InputError("{} has format version {}; this program reads 1 to {}", path_, version, kBundleFormatVersion);
    }
    const Bytes trailer = read_bytes(size_ - kTrailerSize, kTrailerSize);
    Bytes content;
    read_block({wire::load_field<std::uint64_t>(&trailer[0]), wire::load_field<std::uint32_t>(&trailer[8]),
                wire::load_field<std::uint64_t>(&trailer[12])},
               content);
    index_ = version == kPositionalBundleVersion ? decode_positional<BundleIndex>(content)
                                                 : decode_tagged<BundleIndex>(content);
    import_shared_inputs(index_.shared_inputs);
    index_.shared_inputs.clear();
    std::filesystem::create_directory(get_builds_directory());
    if (!index_.build_name.empty())
      replace_file(get_builds_directory() / Path(index_.build_name).filename(), index_.build);
  }

  const BundleIndex& get_index() const { return index_; }
  Path get_builds_directory() const { return builds_.get_path() / "builds"; }

  void read_block(const BlockExtent& extent, Bytes& content) const {
    const Bytes block = read_bytes(extent.offset, extent.size);
    if (hash_bytes(block) != extent.hash) throw Error("{} has a damaged block at byte {}", path_, extent.offset);
    decompress_bytes(block, kMaxBlockSize, content);
  }

 private:
  Bytes read_bytes(std::uint64_t offset, std::uint64_t size) const {
    if (offset > size_ || size > size_ - offset) throw Error("{} is truncated or damaged", path_);
    Bytes bytes(size);
    bytes.resize(
        check_system_call(pread(file_.get(), bytes.data(), size, static_cast<off_t>(offset)), "cannot read " + path_));
    return bytes;
  }

  std::string path_;
  FileDescriptor file_;
  std::uint64_t size_;
  BundleIndex index_;
  TemporaryDirectory builds_;
};

class BundleSource final : public RecordSource {
 public:
  BundleSource(const BundleFile& file, const std::string& name, std::uint64_t first_index)
      : file_(file), skip_count_(first_index) {
    const auto stream = std::ranges::find(file.get_index().streams, name, &BundleStream::name);
    if (stream == file.get_index().streams.end()) return;
    is_sealed_ = stream->is_sealed;
    for (blocks_ = stream->blocks; !blocks_.empty() && blocks_[0].record_count <= skip_count_;
         blocks_ = blocks_.subspan(1)) {
      skip_count_ -= blocks_[0].record_count;
    }
  }

  std::optional<ByteSpan> read_record() override {
    for (; records_.is_at_end(); blocks_ = blocks_.subspan(1)) {
      if (blocks_.empty()) return std::nullopt;
      file_.read_block(blocks_[0].extent, block_);
      for (records_ = Decoder(block_); skip_count_ > 0; --skip_count_) records_.read<ByteSpan>();
    }
    return records_.read<ByteSpan>();
  }

  bool is_sealed() const override { return is_sealed_; }

 private:
  const BundleFile& file_;
  std::uint64_t skip_count_;
  std::span<const RecordBlock> blocks_;  // Those that have not been read.
  bool is_sealed_ = false;
  Bytes block_;
  Decoder records_;
};

class BundleStore final : public JournalStore {
 public:
  explicit BundleStore(std::shared_ptr<const BundleFile> file) : file_(std::move(file)) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index, ReadMode) override {
    return std::make_unique<BundleSource>(*file_, stream, first_index);
  }

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    throw Error("cannot write stream {}: a bundle is read-only", stream);
  }

 private:
  std::shared_ptr<const BundleFile> file_;
};

}  // namespace

void write_bundle(const RunReader& run, const StrategyConfig& strategy, std::span<const std::string> paths,
                  const Path& bundle_path) {
  BundleIndex index{run.get_contents()};
  index.contents.strategy_names = {strategy.name};
  if (strategy.kind != StrategyKind::kBundled) {
    index.build_name = strategy.build;
    check_run_build(run.get_location().builds_directory / strategy.build);
    index.build = read_file(run.get_location().builds_directory / strategy.build);
  }
  SharedInputSet inputs;
  for (const std::string& path : paths) {
    const auto source = run.get_store().open_source(get_session_stream(path, strategy.name), 0, ReadMode::kCommitted);
    if (const auto header = read_session_header(*source)) inputs.merge(list_shared_inputs(header->config));
  }
  index.shared_inputs = export_shared_inputs(inputs);
  const Path partial_path = bundle_path.string() + ".partial";
  BundleWriter writer(partial_path);
  try {
    for (const std::string& path : paths)
      copy_session(run.get_store(), get_session_stream(path, strategy.name), writer);
    for (const char* path : kCheckPathNames)
      copy_stream(run.get_store(), get_session_stream(path, strategy.name), writer);
    copy_feed(run, strategy.symbols, writer);
    writer.finish_bundle(std::move(index));
    std::filesystem::rename(partial_path, bundle_path);
    flush_directory(std::filesystem::absolute(bundle_path).parent_path());
  } catch (...) {
    std::filesystem::remove(partial_path);
    throw;
  }
}

std::unique_ptr<RunReader> open_bundle(const Path& bundle_path) {
  const auto file = std::make_shared<const BundleFile>(bundle_path);
  return std::make_unique<RunReader>(file->get_index().contents, RunLocation{bundle_path, file->get_builds_directory()},
                                     [file] { return std::make_unique<BundleStore>(file); });
}

void check_bundle_blocks(const Path& bundle_path) {
  const BundleFile file(bundle_path);
  Bytes content;
  for (const BundleStream& stream : file.get_index().streams) {
    for (const RecordBlock& block : stream.blocks) file.read_block(block.extent, content);
  }
}

}  // namespace lomond
