// The orders and timers of one run of a session, in the form in which they reach another run of it.
#pragma once

#include <functional>

#include "journal/store.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

struct PredictionBlock {
  Timestamp end_time = 0;        // No order of a later block arrives before it.
  bool is_reproducible = false;  // See PredictionMode.
  std::vector<Output> outputs;
};

// Throws Error if `encoding` is damaged or has a later format version.
PredictionBlock decode_prediction_block(ByteSpan encoding);

// Converts the records of a session stream to encoded blocks.
class PredictionWriter {
 public:
  PredictionWriter(bool is_reproducible, std::function<void(ByteSpan)> write_block, int compression_level = 1)
      : is_reproducible_(is_reproducible),
        compression_level_(compression_level),
        write_block_(std::move(write_block)) {}

  // Takes each record after the header. Returns whether it has a checkpoint of the session's venue.
  bool add_record(ByteSpan record);
  // Writes the open block, even if it is not full.
  void flush_block();

 private:
  bool is_reproducible_;
  int compression_level_;
  std::function<void(ByteSpan)> write_block_;
  Timestamp end_time_ = 0;
  SessionDecoder decoder_;
  Bytes entries_;
};

class PredictionSource {
 public:
  virtual ~PredictionSource() = default;

  // Whether the source should now continue the session, whose venue is in slice `index` and which has received
  // input_count inputs. start_source must follow.
  virtual bool is_start_due(SliceIndex /*index*/, std::uint64_t /*input_count*/) { return false; }
  // The blocks will have the outputs that follow the first record_count records of the session's stream.
  virtual void start_source(std::uint64_t /*record_count*/) {}
  // Returns false while the session, whose venue is in slice `index`, is to run without prediction.
  virtual bool should_predict(SliceIndex /*index*/) { return true; }
  // Returns the next encoded block, valid until the next call, or nullopt at the end. It may throw Error.
  virtual std::optional<ByteSpan> read_block() = 0;
};

// Returns the name of the stream that holds the blocks for a session.
std::string get_prediction_stream(const std::string& session_stream);
// Follows that stream until its seal.
std::unique_ptr<PredictionSource> open_prediction_stream(JournalStore& store, const std::string& session_stream);

}  // namespace lomond
