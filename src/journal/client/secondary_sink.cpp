#include "journal/client/secondary_sink.h"

#include "base/codec.h"
#include "journal/client/journal_connections.h"
#include "journal/client/stream_proposer.h"
#include "journal/client/stream_reader.h"

namespace lomond {
namespace {

using namespace journal;

// In each extent, it first reads the committed records, and then proposes.
class SecondarySink final : public RecordSink {
 public:
  SecondarySink(JournalAddress address, std::string stream, std::uint64_t first_index)
      : connections_(std::move(address), 0), stream_(std::move(stream)), cursor_{stream_}, saved_count_(first_index) {
    open_extent();
  }

  void append_record(ByteSpan record) override {
    wait_for_commit();
    record_.assign(record.begin(), record.end());
    has_record_ = true;
  }

  void wait_for_commit() override {
    if (!std::exchange(has_record_, false)) return;
    while (decoder_.is_at_end()) fetch_records();
    if (!std::ranges::equal(decoder_.read<ByteSpan>(), record_))
      throw Error("record {} of stream {} differs from that of its secondary instance", saved_count_, stream_);
    ++saved_count_;
  }

  void seal_stream() override { has_record_ = false; }
  std::uint64_t get_record_count() const override { return saved_count_ + (has_record_ ? 1 : 0); }
  bool is_sealed() const override { return false; }

 private:
  GroupConnection& get_group() { return connections_.get_group(connections_.find_group(cursor_.extent)); }

  void open_extent() {
    proposer_.reset();
    batch_.reset();
    reader_.emplace(get_group().client, cursor_.extent, cursor_.get_extent_index(saved_count_), ReadMode::kCommitted);
  }

  void open_proposer() {
    int index = 0;
    while (index < kReplicaCount && !get_group().is_local(index)) ++index;
    if (index == kReplicaCount) throw Error("stream {} has no replica on this machine", stream_);
    const std::uint64_t extent_index = cursor_.get_extent_index(saved_count_);
    proposer_.emplace(get_group().client, cursor_.extent, index, extent_index,
                      batch_ ? std::optional(batch_->get_batch().end_digest) : std::nullopt);
    reader_.reset();
  }

  void follow_link(CommittedPrefix prefix) {
    if (!is_link(prefix.seal)) throw Error("stream {} ends before record {}", stream_, saved_count_);
    cursor_.follow_link(prefix.seal, prefix.record_count);
    open_extent();
  }

  void use_batch(RecordBuffer batch) { decoder_ = Decoder(batch_.emplace(std::move(batch)).get_batch().records); }

  void fetch_records() {
    if (reader_) {
      while (!reader_->has_batch() && reader_->get_ending() == StreamReader::Ending::kNone)
        connections_.run_loop(kNever);
      connections_.end_waits();
      if (reader_->has_batch()) return use_batch(reader_->take_batch());
      return reader_->get_prefix().is_sealed() ? follow_link(reader_->get_prefix()) : open_proposer();
    }
    if (const auto prefix = proposer_->get_sealed_prefix()) return follow_link(*prefix);
    proposer_->propose_record(record_);
    while (proposer_->is_pending()) connections_.run_loop(kNever);
    connections_.end_waits();
    if (std::optional<RecordBuffer> batch = proposer_->take_batch()) use_batch(*std::move(batch));
  }

  JournalConnections connections_;
  const std::string stream_;
  ExtentCursor cursor_;
  std::uint64_t saved_count_;
  std::optional<StreamReader> reader_;
  std::optional<StreamProposer> proposer_;
  std::optional<RecordBuffer> batch_;  // The extent's last one.
  Decoder decoder_;
  Bytes record_;
  bool has_record_ = false;
};

}  // namespace

std::unique_ptr<RecordSink> open_secondary_sink(JournalAddress address, std::string stream, std::uint64_t first_index) {
  return std::make_unique<SecondarySink>(std::move(address), std::move(stream), first_index);
}

}  // namespace lomond
