// Tells outside clients where to connect: endpoints.json and a summary on standard output.
#pragma once

#include <thread>

#include "cluster/deployment.h"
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
  struct EngineEndpoints {
    std::string multicast;  // Empty on a unicast network.
    std::string rerequest;
    std::string glimpse;
  };

  // Returns false at the end of the tape.
  bool read_listings();
  std::string get_feed_session(Locate locate) const;
  const EngineEndpoints& get_engine(Locate locate) const { return engines_[get_partition(locate) % engines_.size()]; }
  std::string format_feed_json(Locate locate) const;
  void write_file() const;
  void print_summary() const;

  const RunArchive& archive_;
  Path path_;
  TapeReader tape_;
  std::set<Locate> listed_locates_;
  bool has_seen_order_ = false;
  std::mutex mutex_;  // Guards the following three members and the file.
  std::vector<Listing> listings_;
  std::vector<std::string> order_entry_endpoints_;  // By index in the spec's sessions.
  std::vector<EngineEndpoints> engines_;
  std::jthread thread_;
};

}  // namespace lomond
