#include "roles/host/seal_checker.h"

#include "journal/stream_seal.h"

namespace lomond {

SealChecker::SealChecker(EventLoop& loop, const ClusterDirectory& directory)
    : caller_loop_(loop), directory_(directory), thread_([this] {
        while (!is_stopped_) loop_.run_once();
      }) {}

SealChecker::~SealChecker() {
  loop_.post_callback([this] { is_stopped_ = true; });
}

void SealChecker::check_stream(std::string stream, ResultHandler on_result) {
  loop_.post_callback([this, stream = std::move(stream), on_result = std::move(on_result)] {
    // The former store may still be connected to abandoned replicas.
    if (const AssignmentNumber version = directory_.get_rebuild_version();
        std::exchange(rebuild_version_, version) != version)
      store_ = directory_.open_journal();
    caller_loop_.post_callback(std::bind_front(on_result, is_stream_sealed(*store_, stream), rebuild_version_));
  });
}

}  // namespace lomond
