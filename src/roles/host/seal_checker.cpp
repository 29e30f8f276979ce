#include "roles/host/seal_checker.h"

#include "journal/stream_seal.h"

namespace lomond {

SealChecker::SealChecker(EventLoop& loop, std::unique_ptr<JournalStore> store)
    : caller_loop_(loop), store_(std::move(store)), thread_([this] {
        while (!is_stopped_) loop_.run_once();
      }) {}

SealChecker::~SealChecker() {
  loop_.post_callback([this] { is_stopped_ = true; });
}

void SealChecker::check_stream(std::string stream, std::function<void(bool)> on_result) {
  loop_.post_callback([this, stream = std::move(stream), on_result = std::move(on_result)] {
    caller_loop_.post_callback(std::bind_front(on_result, is_stream_sealed(*store_, stream)));
  });
}

}  // namespace lomond
