#include "journal/directory/directory_server.h"

#include "journal/rebuild_markers.h"

namespace lomond {

using namespace journal;

DirectoryServer::DirectoryServer(EventLoop& loop, FileDescriptor listening_socket, const SecretKey& key,
                                 const Path& replica_directory, const ReplicaIdentity& identity)
    : replica_{replica_directory, DiskScanner(PayloadVerification::kAfterManifest), identity},
      server_(loop, std::move(listening_socket), key, std::bind_front(&DirectoryServer::handle_frame, this)) {}

void DirectoryServer::handle_frame(ChannelServer::ChannelId channel_id, ByteSpan frame) {
  Decoder decoder(frame);
  const auto request_id = decoder.read<std::uint64_t>();
  const auto request = decoder.read_last<DirectoryRequest>();
  DirectoryReply reply;
  try {
    reply = answer_request(request);
  } catch (const Error& error) {
    reply = FailureReply{error.what()};
  }
  // In bytes. A packet with this payload is far below any MTU.
  constexpr std::size_t kMaxUnannouncedSize = 200;
  Channel& channel = *server_.find_channel(channel_id);
  if (std::holds_alternative<RecordBatch>(reply) ||
      channel.get_backlog_size() + encode_value(reply).size() > kMaxUnannouncedSize) {
    channel.send_message(kReplyAnnouncementId);
    channel.flush_output();
  }
  channel.send_message(request_id, reply);
}

DirectoryReply DirectoryServer::answer_request(const DirectoryRequest& request) {
  if (const auto* query = std::get_if<CopyStateRequest>(&request)) {
    StreamLog& log = logs_[query->stream];
    // A scan of a running replica flushes and reads its latest segments, and the last one may have the seal.
    if (!log.state.is_seal_committed()) log = replica_.load_stream(query->stream);
    const StreamState& state = (log.state.is_seal_committed() ? log : reload_log(query->stream)).state;
    return CopyStateReply{state, replica_.scanner.is_shut_down(),
                          replica_.is_final && (state.is_sealed() || !replica_.is_unconfirmed(query->stream)),
                          replica_.shutdown_incarnations};
  }
  if (const auto* listing = std::get_if<StreamNamesRequest>(&request)) {
    scan_replica();
    StreamNamesReply reply{replica_.scanner.list_streams()};
    std::erase_if(reply.names, is_marker);
    if (const auto& prefix = listing->excluded_prefix)
      std::erase_if(reply.names, [&](const std::string& name) { return name.starts_with(*prefix); });
    return reply;
  }
  if (const auto* check = std::get_if<CopyVerificationRequest>(&request)) return check_copy(*check);
  if (std::holds_alternative<FileVerificationRequest>(request)) {
    replica_.scan_files();
    return replica_.check_files();
  }
  return read_records(std::get<CopyRecordsRequest>(request));
}

RecordBatch DirectoryServer::read_records(const CopyRecordsRequest& request) {
  const auto read_log = [&](StreamLog& log) {
    merge_commit_length(log.state, request.proven_state);
    records_ = replica_.read_records(log, request.first_index, request.max_size);
    return records_.get_batch();
  };
  try {
    return read_log(logs_[request.stream]);
  } catch (const Error&) {
    // A running replica extends its files, and rewrites them when it repairs them.
    return read_log(reload_log(request.stream));
  }
}

CopyVerificationReply DirectoryServer::check_copy(const CopyVerificationRequest& request) {
  constexpr std::size_t kCheckedBatchSize = 1 << 20;
  CopyVerificationReply& prefix = checked_prefixes_[request.stream];
  while (prefix.record_count < request.proven_state.get_committed_record_count()) {
    const RecordBatch batch =
        read_records({request.stream, request.proven_state, prefix.record_count, kCheckedBatchSize});
    verify_batch(batch);
    if (batch.first_index != prefix.record_count || prefix.digest != batch.first_digest)
      throw Error("stream {}: record {} breaks the hash chain", request.stream, prefix.record_count);
    prefix = {batch.end_index, batch.end_digest};
  }
  return prefix;
}

StreamLog& DirectoryServer::reload_log(const std::string& stream) {
  scan_replica();
  return logs_[stream] = replica_.load_stream(stream);
}

void DirectoryServer::scan_replica() {
  replica_.scan_files();
  if (!replica_.disk) throw Error("{}", replica_.failure);
}

}  // namespace lomond
