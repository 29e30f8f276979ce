// Tells outside clients where to connect: endpoints.json and a summary on standard output.
#pragma once

#include <thread>

#include "cluster/launcher/deployment.h"
#include "tape/tape_reader.h"

namespace lomond {

class EndpointPublisher {
 public:
  // Removes the file of an earlier process, whose ports are closed.
  explicit EndpointPublisher(const RunArchive& archive);

  // Call it when the venue accepts logins, and again when a node has moved. A thread then adds the symbols that the
  // tape lists later.
  void publish_endpoints(const Deployment& deployment);

 private:
  struct UserEndpoint {
    std::string username;
    std::string session;
    std::string endpoint;
    std::string password_file;
    OuchVersion version = OuchVersion::kVersion4;
  };

  struct FeedEndpoints {
    std::string session;
    std::optional<std::string> multicast;
    std::string rerequest;
    std::string glimpse;
  };

  // Returns false at the end of the tape.
  bool read_listings();
  void write_file() const;
  void print_summary() const;

  const RunArchive& archive_;
  Path path_;
  TapeReader tape_;
  std::set<Locate> listed_locates_;
  bool has_seen_order_ = false;
  std::mutex mutex_;  // Guards the following three members and the file.
  std::vector<Listing> listings_;
  std::vector<UserEndpoint> users_;
  std::vector<FeedEndpoints> feeds_;  // By partition.
  std::jthread thread_;
};

}  // namespace lomond
