#include "journal/storage/logged_update.h"

#include <gtest/gtest.h>

namespace lomond::journal {
namespace {

TEST(LoggedUpdateTest, EveryStateSurvivesAndAnAppendIsShorterThanTheFullForm) {
  RecordBuffer records;
  for (const char* record : {"first", "second", "third"}) records.append_record(to_bytes(record));
  constexpr Epoch kEpoch{std::uint64_t{1} << 60, std::uint64_t{1} << 62};
  StreamLog log("live/quoter");
  log.write_batch(records.get_batch());
  log.sequence = 7;
  log.state.history = {{{1, 1}, 0}, {kEpoch, 1}};
  log.state.commit_length = log.state.expected_length = 1;
  for (const Epoch fence_epoch : {kEpoch, Epoch{kEpoch.number + 1, 1}}) {
    for (const Seal seal : {kNoSeal, kFinalSeal}) {
      for (std::uint64_t first_index = 0; first_index <= 3; ++first_index) {
        log.state.fence_epoch = fence_epoch;
        log.state.seal = seal;
        const RecordBatch batch = slice_batch(records.get_batch(), first_index, 3);
        const Bytes full_form =
            encode_value(StreamUpdate{log.name, 7, first_index, batch.first_digest, log.state}, batch.records);
        Bytes output;
        append_logged_update(output, log, first_index);
        EXPECT_EQ(output.size() + 20 < full_form.size(), fence_epoch == kEpoch && seal == kNoSeal);
        append_bytes(output, full_form);
        Decoder decoder(output);
        for (int count = 0; count < 2; ++count) EXPECT_EQ(encode_value(read_logged_update(decoder)), full_form);
        EXPECT_TRUE(decoder.is_at_end());
      }
    }
  }
}

}  // namespace
}  // namespace lomond::journal
