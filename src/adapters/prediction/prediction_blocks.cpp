#include "adapters/prediction/prediction_blocks.h"

#include "base/compression.h"

namespace lomond {
namespace {

constexpr std::uint32_t kPredictionFormatVersion = 2;
constexpr std::size_t kPredictionBlockSize = 128 << 10;  // Before compression.

class PredictionStream final : public PredictionSource {
 public:
  explicit PredictionStream(std::unique_ptr<RecordSource> source) : source_(std::move(source)) {}

  std::optional<ByteSpan> read_block() override { return source_->read_record(); }

 private:
  std::unique_ptr<RecordSource> source_;
};

bool is_order_or_new_timer(const Output& output) {
  const auto* timer = std::get_if<TimerOutput>(&output.command);
  return timer != nullptr ? !timer->is_cancel : std::holds_alternative<OrderOutput>(output.command);
}

}  // namespace

PredictionBlock decode_prediction_block(ByteSpan encoding) {
  Decoder header(encoding);
  const auto version = header.read<std::uint32_t>();
  if (version == 0 || version > kPredictionFormatVersion) {
    throw Error("a prediction block has format version {}; expected 1 to {}", version, kPredictionFormatVersion);
  }
  PredictionBlock block{header.read<Timestamp>()};
  if (version > 1) block.is_reproducible = header.read<bool>();
  Bytes entries;
  decompress_bytes(header.get_remainder(), 2 * kPredictionBlockSize, entries);
  SessionEntry entry;
  for (Decoder decoder(entries); !decoder.is_at_end();) {
    decode_session_entry(decoder, entry);
    if (auto* output = std::get_if<Output>(&entry)) block.outputs.push_back(std::move(*output));
  }
  return block;
}

bool PredictionWriter::add_record(ByteSpan record) {
  bool has_checkpoint = false;
  SessionEntry entry;
  for (Decoder decoder(record); !decoder.is_at_end();) {
    decoder_.decode_entry(decoder, entry);
    if (const auto* output = std::get_if<Output>(&entry); output != nullptr && is_order_or_new_timer(*output)) {
      encode_session_entry(entry, entries_);
      end_time_ = std::max(end_time_, output->time);
      if (entries_.size() >= kPredictionBlockSize) flush_block();
    } else if (const auto* checkpoint = std::get_if<VenueCheckpoint>(&entry)) {
      end_time_ = std::max(end_time_, checkpoint->watermark);
      has_checkpoint = true;
    } else if (const auto* end = std::get_if<SessionEnd>(&entry); end != nullptr && !end->halt) {
      end_time_ = kNever;
    }
  }
  return has_checkpoint;
}

void PredictionWriter::flush_block() {
  Bytes block = encode_value(kPredictionFormatVersion, end_time_, is_reproducible_);
  compress_bytes(entries_, compression_level_, block);
  entries_.clear();
  write_block_(block);
}

std::string get_prediction_stream(const std::string& session_stream) { return "prediction/" + session_stream; }

std::unique_ptr<PredictionSource> open_prediction_stream(JournalStore& store, const std::string& session_stream) {
  return std::make_unique<PredictionStream>(
      store.open_source(get_prediction_stream(session_stream), 0, ReadMode::kFollow));
}

}  // namespace lomond
