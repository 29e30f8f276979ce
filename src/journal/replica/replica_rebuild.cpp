// The part of Replica that keeps the markers of rebuild_markers.h.
#include "base/planted_bug.h"
#include "journal/replica/replica.h"

namespace lomond::journal {

// Its peers' recoveries copy the marker, so that every later quorum has it.
void Replica::mark_rebuild() {
  if (file_loss_.rebuild_number == 0 || is_bug_planted("serve_without_rebuild_marker")) return;
  raise_fence(get_stream(std::string(kRebuildMarker)), {file_loss_.rebuild_number}, false);
}

bool Replica::is_rebuild_marker_flushed() const {
  return rebuild_marker_ == nullptr || rebuild_marker_->stored.flushed_fence == rebuild_marker_->state.fence_epoch;
}

RebuildNumbers Replica::get_rebuild_numbers(const Stream& stream) const {
  if (rebuild_marker_ == nullptr) return {};
  const auto marker = streams_by_name_.find(get_confirmation_marker(stream.stored.log.name));
  return {get_rebuild_number(), marker == streams_by_name_.end() ? 0 : marker->second->state.fence_epoch.number};
}

void Replica::handle_message(ConnectionId connection_id, const ConfirmRequest& request) {
  Stream* stream = find_written_stream(clients_[connection_id], request.session_id);
  if (stream == nullptr) return;
  stream->writer->rebuild_number = request.rebuild_number;
  raise_fence(get_stream(get_confirmation_marker(stream->stored.log.name)), {request.rebuild_number}, false);
}

}  // namespace lomond::journal
