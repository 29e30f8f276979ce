#include "tape/tape_reader.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"
#include "io/temporary_directory.h"
#include "protocol/itch.h"
#include "tape/generator/segment_compression.h"
#include "tests/support/random_input.h"

namespace lomond {
namespace {

constexpr std::size_t kFrameSize = 21;

Bytes make_tape(std::uint64_t message_count) {
  Bytes tape;
  for (std::uint64_t index = 0; index < message_count; ++index)
    itch::append_order_delete(tape, index << 16, 1, mix_bits(index));
  return tape;
}

// Members end inside messages unless member_size is a multiple of kFrameSize.
Bytes compress_members(TapeCompression compression, ByteSpan tape, std::size_t member_size) {
  Bytes file;
  do {
    const ByteSpan content = tape.first(std::min(member_size, tape.size()));
    tape = tape.subspan(content.size());
    Bytes member(content.begin(), content.end());
    generator::compress_segment(compression, member);
    append_bytes(file, member);
  } while (!tape.empty());
  return file;
}

class TapeReaderTest : public testing::TestWithParam<TapeCompression> {
 protected:
  struct Result {
    Bytes messages;
    std::string error;
  };

  Result read_file_content(ByteSpan content) {
    replace_file(path_, to_text(content));
    Result result;
    try {
      TapeReader reader(path_);
      TapePosition position;
      while (const std::optional<TapeBlock> block = reader.read_block()) {
        EXPECT_EQ(block->position, position);
        for (const itch::MessageView message : itch::MessageRange(block->bytes)) {
          position = {position.byte_offset + message.get_frame().size(), position.message_index + 1};
        }
        EXPECT_EQ(reader.get_position(), position);
        append_bytes(result.messages, block->bytes);
      }
      EXPECT_FALSE(reader.read_block());
    } catch (const InputError& error) {
      result.error = error.what();
    }
    return result;
  }

  Result read_tape(ByteSpan tape) { return read_file_content(compress_members(GetParam(), tape, 400'000)); }

  std::string format_error(std::uint64_t message_index, std::string_view description) const {
    return fmt::format("{}: byte offset {}, message index {}: {}", path_.string(), message_index * kFrameSize,
                       message_index, description);
  }

  const TemporaryDirectory directory_;
  const Path path_ = directory_.get_path() / "tape";
};

TEST_P(TapeReaderTest, ReadsAcrossBlocksAndMembers) {
  const Bytes tape = make_tape(50'000);
  const Result result = read_tape(tape);
  EXPECT_EQ(result.error, "");
  EXPECT_EQ(result.messages, tape);
}

TEST_P(TapeReaderTest, DigestOmitsBytesAppendedAfterTheEnd) {
  const Bytes content = compress_members(GetParam(), make_tape(3), SIZE_MAX);
  replace_file(path_, to_text(content));
  TapeDigest digest;
  TapeReader reader(path_, &digest);
  while (reader.read_block()) {
  }
  write_all(open_file(path_, O_WRONLY | O_APPEND).get(), content);
  reader.skip_to_end();
  TapeDigest expected_digest;
  expected_digest.add_bytes(content);
  EXPECT_EQ(digest.compute_hash(), expected_digest.compute_hash());
}

TEST_P(TapeReaderTest, PassesUnknownTypesOfMaximumLength) {
  Bytes tape = make_tape(1);
  for (int index = 0; index < 9; ++index) wire::append_frame(tape, Bytes(65'535, 'z'));
  EXPECT_EQ(read_tape(tape).messages, tape);
}

TEST_P(TapeReaderTest, AcceptsEndMarkerOnlyAtEnd) {
  Bytes tape = make_tape(2);
  wire::append_frame(tape, {});
  EXPECT_EQ(read_tape(tape).error, "");
  append_bytes(tape, make_tape(1));
  EXPECT_EQ(read_tape(tape).error,
            format_error(2, "data follows a length prefix of 0, which marks the end of a BinaryFILE"));
}

TEST_P(TapeReaderTest, RejectsEmptyAndForeignFiles) {
  EXPECT_EQ(read_tape({}).error, format_error(0, "the tape is empty"));
  EXPECT_EQ(read_tape(Bytes(2)).error, format_error(0, "the tape is empty"));
  // The first bytes of a text file look like a long message of an unknown type.
  std::string text;
  while (text.size() < 100'000) text += "time,symbol,price\n";
  const Result result = read_tape(to_bytes(text));
  EXPECT_TRUE(result.error.starts_with(format_error(0, "not an ITCH 5.0 BinaryFILE"))) << result.error;
}

TEST_P(TapeReaderTest, ReturnsValidMessagesBeforeWrongLength) {
  Bytes tape = make_tape(40'000);
  tape[20'000 * kFrameSize + 1] = 20;
  const Result result = read_tape(tape);
  EXPECT_EQ(result.error, format_error(20'000, "a message of type D has length 20; expected 19"));
  EXPECT_EQ(result.messages.size(), 20'000 * kFrameSize);
}

TEST_P(TapeReaderTest, ReturnsValidMessagesBeforeTimestampThatGoesBackTooFar) {
  Bytes tape = make_tape(40'000);
  // The following message has the timestamp 20,001.
  const auto set_timestamp = [&](Timestamp time) {
    itch::set_key(&tape[20'000 * kFrameSize + wire::kLengthPrefixSize], static_cast<TapeKey>(time) << 16);
  };
  set_timestamp(20'001 + kMaxTimestampRegression);
  EXPECT_EQ(read_tape(tape).error, "");
  set_timestamp(20'002 + kMaxTimestampRegression);
  const Result result = read_tape(tape);
  EXPECT_TRUE(result.error.starts_with(format_error(20'001,
                                                    "the timestamp 00:00:00.000020001 is 100.000001ms before the "
                                                    "timestamp 00:00:00.100020002 of message index 20000;")))
      << result.error;
  EXPECT_EQ(result.messages.size(), 20'001 * kFrameSize);
}

TEST_P(TapeReaderTest, DetectsTruncationAtEveryOffset) {
  const Bytes first_member = compress_members(GetParam(), make_tape(2), SIZE_MAX);
  const Bytes file = compress_members(GetParam(), make_tape(3), 2 * kFrameSize);
  for (std::size_t size = first_member.size() + 1; size < file.size(); ++size) {
    const std::string error = read_file_content(ByteSpan(file).first(size)).error;
    EXPECT_NE(error.find("is truncated"), std::string::npos) << size << ": " << error;
  }
}

TEST_P(TapeReaderTest, MutatedFileGivesErrorOrExactContent) {
  const Bytes tape = make_tape(20);
  const Bytes original = compress_members(GetParam(), tape, SIZE_MAX);
  run_for_each_seed(300, [&](Random& random) {
    const Bytes file = mutate_bytes(random, original);
    const Result result = read_file_content(file);
    if (result.error.empty()) {
      // Only a compressed file has a checksum.
      EXPECT_EQ(result.messages, GetParam() == TapeCompression::kNone ? file : tape);
    } else {
      EXPECT_NE(result.error.find(fmt::format("byte offset {},", result.messages.size())), std::string::npos)
          << result.error;
    }
  });
}

INSTANTIATE_TEST_SUITE_P(AllFormats, TapeReaderTest,
                         testing::Values(TapeCompression::kNone, TapeCompression::kGzip, TapeCompression::kZstd));

}  // namespace
}  // namespace lomond
