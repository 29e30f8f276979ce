// Divides `live` and `sim` sessions among *bins*, which are machines or hosts.
#pragma once

#include <set>

#include "cluster/placement/load_model.h"

namespace lomond {

struct HostCapacity {
  double core_count = 1;
  double base_load = 0;  // Of the machine's other nodes.
};

// The heaviest sessions choose first, and each takes the bin that then has the least load per core. Between bins with
// similar loads, a session avoids its strategy's other path and its family, and prefers a host that has its books.
class SessionPacker {
 public:
  using Result = std::array<std::vector<std::uint32_t>, 2>;  // The bin by path and strategy.

  SessionPacker(const LoadModel& model, std::span<const HostCapacity> capacities);

  // After such calls, the session takes one of their bins.
  void allow_bin(SessionAssignment session, std::uint32_t bin_index) { allowed_bins_[session].insert(bin_index); }
  void require_bin(SessionAssignment session, std::uint32_t bin_index) { allowed_bins_[session] = {bin_index}; }
  // Both paths of the strategy then take one bin.
  void colocate_paths(std::uint32_t strategy_index) { colocated_strategies_.insert(strategy_index); }
  // A bin can remain empty.
  Result pack_sessions();
  // Returns one bin for both paths of each strategy. Requires at least as many strategies as bins, and fills each.
  std::vector<std::uint32_t> pack_strategies();

 private:
  struct Bin {
    HostCapacity capacity;
    double load = 0;
    std::array<HostContent, 2> hosts;  // By path.
    std::multiset<std::uint32_t> families;
  };

  void add_to_mean_load(SessionPath path);
  // Returns the sessions of `paths` by descending load.
  std::vector<SessionAssignment> sort_sessions(std::initializer_list<SessionPath> paths) const;
  std::uint32_t choose_bin(SessionAssignment session, bool needs_empty_bin) const;
  void add_session(SessionAssignment session, std::uint32_t bin_index);

  const LoadModel& model_;
  std::vector<Bin> bins_;
  std::map<SessionAssignment, std::set<std::uint32_t>> allowed_bins_;
  std::set<std::uint32_t> colocated_strategies_;
  double mean_core_load_ = 0;  // Of all sessions, without books and headroom.
  Result result_;
};

}  // namespace lomond
