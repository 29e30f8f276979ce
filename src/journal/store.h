// Blocking access to named streams of records. A store and everything opened from it belong to one thread at a
// time, and the store outlives them.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace lomond {

inline constexpr std::size_t kMaxRecordSize = std::size_t{128} << 20;

// A writer with a higher epoch has taken over the stream.
class FencedError : public Error {
 public:
  using Error::Error;
};

// Yields committed records only, in order, with checksums verified.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // Returns the next record, valid until the next call, or nullopt at the end. Throws Error, naming the stream and
  // the record index, if a committed record has no intact copy.
  virtual std::optional<ByteSpan> read_record() = 0;
  // As read_record until it returns nullopt, but a remote source has the records verified where they are stored.
  virtual void verify_remaining_records() {
    while (read_record()) {
    }
  }
  // After read_record returned nullopt: whether the stream ended with a valid seal.
  virtual bool is_sealed() const = 0;
  // Likewise. False if further records may be committed, because too many of the replicas' directories are unreadable,
  // unrecovered or in use.
  virtual bool is_end_proven() const { return true; }
};

// The one writer of a stream. Every member can throw FencedError.
class RecordSink {
 public:
  virtual ~RecordSink() = default;

  // Starts replicating `record`, which may be empty. Blocks only while too many bytes are uncommitted.
  virtual void append_record(ByteSpan record) = 0;
  // As append_record for each, but a replicated store sends them in one request.
  virtual void append_records(std::span<const ByteSpan> records) {
    for (const ByteSpan record : records) append_record(record);
  }
  // Returns when 2 of 3 replicas have flushed every appended record.
  virtual void wait_for_commit() = 0;
  // Ends the stream for good, and waits for that to commit. Does nothing if it is sealed.
  virtual void seal_stream() = 0;
  // Counts the records of earlier writers too.
  virtual std::uint64_t get_record_count() const = 0;
  virtual bool is_sealed() const = 0;
  // Whether the stream may lack commits of an earlier writer, which has not confirmed them since a rebuild of their
  // group.
  virtual bool may_have_lost_records() const { return false; }
};

enum class ReadMode : std::uint8_t {
  kCommitted,  // Ends after the last committed record. Includes every commit that preceded open_source.
  kFollow,     // Waits for further records, and for the stream to exist, until the seal.
  // As kFollow, but a reader of replicas that has caught up pauses for 5% of its age, and for at most a second.
  kFollowInBatches,
};

enum class StreamClass : std::uint8_t {
  kDependent,  // Small records whose commit a strategy waits for. Replicas compress them in the background.
  // Large, already compressed records. They stay off the log that dependent commits use, and may be sent as late as the
  // store's next wait.
  kBulk,
};

class JournalStore {
 public:
  virtual ~JournalStore() = default;

  // Stream names consist of [A-Za-z0-9_.-/]. A stream that does not exist is empty and unsealed.
  virtual std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                                    ReadMode mode) = 0;
  // Returns record `index` of each stream. A replicated store takes one round trip, and waits for a record that an
  // unsealed stream lacks. Any other throws Error.
  virtual std::vector<Bytes> read_records(std::span<const std::string> streams, std::uint64_t index) {
    std::vector<Bytes> records;
    for (const std::string& stream : streams) {
      records.push_back(copy_next_record(*open_source(stream, index, ReadMode::kCommitted), stream, index));
    }
    return records;
  }
  // Fences earlier writers and adopts their tail, which is committed when this returns.
  virtual std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) = 0;
  // As open_sink, but the takeover may complete as late as the first call on the sink, so that many streams share
  // their round trips. Until then an earlier writer can still append.
  virtual std::unique_ptr<RecordSink> start_opening_sink(const std::string& stream, StreamClass stream_class) {
    return open_sink(stream, stream_class);
  }

 protected:
  static Bytes copy_next_record(RecordSource& source, const std::string& stream, std::uint64_t index) {
    const std::optional<ByteSpan> record = source.read_record();
    if (!record) throw Error("{}: record {} is missing", stream, index);
    return {record->begin(), record->end()};
  }
};

}  // namespace lomond
