#include "journal/directory_server.h"

namespace lomond {

using namespace journal;

DirectoryServer::DirectoryServer(EventLoop& loop, FileDescriptor listening_socket, const SecretKey& key,
                                 const Path& replica_directory)
    : replica_{replica_directory, DiskScanner(PayloadCheck::kAfterManifest)},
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
  server_.find_channel(channel_id)->send_message(request_id, reply);
}

DirectoryReply DirectoryServer::answer_request(const DirectoryRequest& request) {
  if (const auto* query = std::get_if<CopyStateRequest>(&request)) {
    return CopyStateReply{reload_log(query->stream).state, replica_.scanner.is_shut_down()};
  }
  if (const auto* listing = std::get_if<StreamNamesRequest>(&request)) {
    scan_replica();
    StreamNamesReply reply{replica_.scanner.list_streams()};
    std::erase_if(reply.names, [&](const std::string& name) { return name.starts_with(listing->excluded_prefix); });
    return reply;
  }
  const auto& read_request = std::get<CopyRecordsRequest>(request);
  try {
    return read_records(read_request, logs_[read_request.stream]);
  } catch (const Error&) {
    // A running replica extends its files, and rewrites them when it repairs them.
    return read_records(read_request, reload_log(read_request.stream));
  }
}

RecordBatch DirectoryServer::read_records(const CopyRecordsRequest& request, StreamLog& log) {
  merge_commit_length(log.state, request.proven_state);
  records_ = replica_.read_records(log, request.first_index, request.max_size);
  return records_.get_batch();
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
