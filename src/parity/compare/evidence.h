// What the steps of one comparison have established.
#pragma once

#include "parity/compare/difference_cause.h"

namespace lomond {

inline constexpr const char* kRandomKeyRule = "the numbers of draw_random with an environment list";

class Evidence {
 public:
  // Keeps the earliest finding, whatever the order of the calls.
  void add_finding(std::optional<Finding> finding);
  // Adds a difference between two sessions: as a reason for `incomplete` if their builds of lomond could explain it.
  void add_pair_finding(const SessionPair& sessions, std::optional<Finding> finding);
  // Keeps the first reason why the sessions cannot be certified. An empty one is ignored.
  void add_incomplete_reason(const std::string& incomplete_reason);
  // Adds a reason for `incomplete` that another attempt may not meet. An empty one is ignored.
  void add_read_error(const std::string& incomplete_reason);
  // Adds a reason for `incomplete` for a difference that a change of lomond could have produced. `changed_rules` may be
  // empty.
  void add_undecided_difference(const Difference& difference, const std::string& changed_rules);
  // Adds a sentence on a fault that did not affect the verdict.
  void add_warning(std::string warning) { warnings_.push_back(std::move(warning)); }
  // Compares two streams. Unless they are identical or need reconciliation, adds a finding or a reason for
  // `incomplete`. Both verdicts that pass a run rest on this.
  Alignment check_pair(const SessionPair& sessions, bool is_same_environment);

  const std::optional<Finding>& get_finding() const { return finding_; }
  const std::string& get_incomplete_reason() const { return incomplete_reason_; }
  const std::vector<std::string>& get_warnings() const { return warnings_; }
  bool has_read_error() const { return has_read_error_; }

 private:
  std::optional<Finding> finding_;
  std::string incomplete_reason_;
  std::vector<std::string> warnings_;
  bool has_read_error_ = false;
};

}  // namespace lomond
