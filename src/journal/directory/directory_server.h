// Serves one replica's files to readers on other machines. It changes no file and needs no peer, so it can run beside
// the replica itself and beside other servers.
#pragma once

#include "io/network/channel.h"
#include "journal/directory/directory_protocol.h"
#include "journal/directory/journal_directory.h"

namespace lomond {

class DirectoryServer {
 public:
  DirectoryServer(EventLoop& loop, FileDescriptor listening_socket, const SecretKey& key, const Path& replica_directory,
                  const ReplicaIdentity& identity = {});

 private:
  void handle_frame(ChannelServer::ChannelId channel_id, ByteSpan frame);
  // The result may point into records_.
  journal::DirectoryReply answer_request(const journal::DirectoryRequest& request);
  journal::RecordBatch read_records(const journal::CopyRecordsRequest& request);
  journal::CopyVerificationReply check_copy(const journal::CopyVerificationRequest& request);
  journal::StreamLog& reload_log(const std::string& stream);
  void scan_replica();

  journal::ReplicaDirectory replica_;
  std::map<std::string, journal::StreamLog> logs_;
  journal::RecordBuffer records_;
  std::map<std::string, journal::CopyVerificationReply> checked_prefixes_;  // Many verdicts check the same streams.
  ChannelServer server_;
};

}  // namespace lomond
