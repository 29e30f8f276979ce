#include "journal/chain_source.h"

namespace lomond::journal {
namespace {

class ChainSource final : public RecordSource {
 public:
  ChainSource(const std::string& stream, std::uint64_t first_index, ExtentOpener open_extent)
      : first_index_(first_index),
        open_extent_(std::move(open_extent)),
        cursor_{stream},
        source_(open_extent_(stream, first_index)) {}

  std::optional<ByteSpan> read_record() override {
    std::optional<ByteSpan> record = source_->read_record();
    while (!record && follow_link()) record = source_->read_record();
    return record;
  }

  void verify_remaining_records() override {
    source_->verify_remaining_records();
    while (follow_link()) source_->verify_remaining_records();
  }

  bool is_sealed() const override { return source_->is_sealed(); }

  // A reader of files may follow a link that was never committed. Only the content of its extent shows that it was.
  bool is_end_proven() const override {
    return source_->is_end_proven() && (!has_followed_link_ || is_sealed() || source_->get_prefix().record_count > 0);
  }

 private:
  bool follow_link() {
    const CommittedPrefix prefix = source_->get_prefix();
    if (!is_link(prefix.seal)) return false;
    ExtentCursor cursor = cursor_;
    cursor.follow_link(prefix.seal, prefix.record_count);
    source_ = open_extent_(cursor.extent, cursor.get_extent_index(first_index_));
    cursor_ = std::move(cursor);
    has_followed_link_ = true;
    return true;
  }

  const std::uint64_t first_index_;
  const ExtentOpener open_extent_;
  ExtentCursor cursor_;
  std::unique_ptr<ExtentSource> source_;
  bool has_followed_link_ = false;
};

}  // namespace

std::unique_ptr<RecordSource> open_chain(const std::string& stream, std::uint64_t first_index,
                                         ExtentOpener open_extent) {
  return std::make_unique<ChainSource>(stream, first_index, std::move(open_extent));
}

}  // namespace lomond::journal
