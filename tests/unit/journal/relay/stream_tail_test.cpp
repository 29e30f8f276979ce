#include "journal/relay/stream_tail.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/codec.h"

namespace lomond::journal {
namespace {

Bytes make_tail_record(std::uint64_t index) { return Bytes(index % 300, index % 256); }

TEST(StreamTailTest, ReaderOfAnOverwrittenRingGetsIntactRecordsOrNone) {
  const FileDescriptor file = create_memory_file(4096);
  const std::jthread relay([&](const std::stop_token& token) {
    StreamTail tail(file, true);
    for (RecordBatch batch; !token.stop_requested();) {
      RecordBuffer records(batch.end_index, batch.end_digest);
      records.append_record(make_tail_record(batch.end_index));
      batch = records.get_batch();
      tail.publish_records(batch, StreamTail::State::kWriting);
      if (batch.end_index % 16 == 0) std::this_thread::yield();
    }
  });
  StreamTail tail(file, false);
  for (std::uint64_t index = 0, read_count = 0; read_count < 5000;) {
    const std::optional<RecordBuffer> records = tail.read_records(index);
    if (!records) {
      index += index < tail.get_end_index() ? 1 : 0;
      if (index == tail.get_end_index()) std::this_thread::yield();
      continue;
    }
    for (Decoder decoder(records->get_batch().records); !decoder.is_at_end(); ++read_count) {
      ASSERT_EQ(decoder.read<Bytes>(), make_tail_record(index++));
    }
  }
}

}  // namespace
}  // namespace lomond::journal
