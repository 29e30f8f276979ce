#include "journal/relayed_store.h"

#include <sched.h>
#include <sys/eventfd.h>

#include "io/process.h"
#include "journal/batch_source.h"
#include "journal/relay_mailbox.h"

namespace lomond {
namespace {

using journal::RelayMailbox;
using journal::RelayRequest;

class RelayedSink final : public RecordSink {
 public:
  RelayedSink(std::string stream, int mailbox_descriptor, int wakeup_descriptor)
      : stream_(std::move(stream)),
        mapping_(mailbox_descriptor, true),
        mailbox_(*mapping_.get_data<RelayMailbox>()),
        wakeup_descriptor_(wakeup_descriptor) {
    send_request(RelayRequest::kOpen);
    wait_for_reply();
  }

  void append_record(ByteSpan record) override {
    if (is_sealed()) throw Error("cannot append to stream {}: it is sealed", stream_);
    if (record.size() > kMaxRecordSize) throw Error("record size={} exceeds {}", record.size(), kMaxRecordSize);
    for (; record.size() > mailbox_.payload.size(); record = record.subspan(mailbox_.payload.size())) {
      send_request(RelayRequest::kRecordPart, record.first(mailbox_.payload.size()));
      wait_for_reply();
    }
    send_request(RelayRequest::kRecordEnd, record);
  }

  void wait_for_commit() override { wait_for_reply(); }

  void seal_stream() override {
    if (!is_sealed()) send_request(RelayRequest::kSeal);
    wait_for_reply();
  }

  std::uint64_t get_record_count() const override { return wait_for_reply().record_count; }
  bool is_sealed() const override { return wait_for_reply().is_sealed; }

 private:
  void send_request(RelayRequest request, ByteSpan payload = {}) {
    std::ranges::copy(payload, mailbox_.payload.begin());
    mailbox_.payload_size.store(payload.size(), std::memory_order_relaxed);
    mailbox_.request = request;
    if (!mailbox_.is_polled) eventfd_write(wakeup_descriptor_, 1);
  }

  const RelayMailbox& wait_for_reply() const {
    using Phase = journal::StreamWriter::Phase;
    const auto has_reply = [this] { return mailbox_.request == RelayRequest::kNone; };
    if (!has_reply()) {
      mailbox_.waiting_core = std::max(sched_getcpu(), 0);
      mailbox_.reply_signal.wait_until(has_reply);
      mailbox_.waiting_core.store(RelayMailbox::kNotWaiting, std::memory_order_relaxed);
    }
    if (mailbox_.phase == Phase::kFenced) throw FencedError("stream {} has another writer", stream_);
    if (mailbox_.phase == Phase::kLost) throw journal::make_lost_record_error(stream_, mailbox_.record_count);
    return mailbox_;
  }

  std::string stream_;
  SharedMapping mapping_;
  RelayMailbox& mailbox_;
  int wakeup_descriptor_;
};

}  // namespace

std::unique_ptr<RecordSink> RelayedStore::open_sink(const std::string& stream, StreamClass stream_class) {
  if (stream != stream_) return store_.open_sink(stream, stream_class);
  return std::make_unique<RelayedSink>(stream, mailbox_descriptor_, wakeup_descriptor_);
}

}  // namespace lomond
