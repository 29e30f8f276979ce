#include "cluster/placement/local_limits.h"

#include <sys/resource.h>

#include "base/cgroup_limits.h"
#include "base/error.h"
#include "cluster/placement/topology.h"
#include "io/process.h"

namespace lomond {
namespace {

// A page, a wake-up, the log's pipe, and the process or, until it starts, the socket of an idle child.
constexpr std::size_t kDescriptorsPerHostedSession = 4;
constexpr std::size_t kFixedDescriptorCount = 128;
// Each further host builds books of its own.
constexpr std::uint32_t kMaxAddedHostCount = 16;
// Each batch builds the books again, and a larger one costs more per strategy; see journal/decisions/batches.md.
constexpr std::size_t kDefaultBatchSize = 500;
// Limits that allow only smaller batches would multiply the run's time.
constexpr std::size_t kMinReducedBatchSize = 32;

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) { return (dividend + divisor - 1) / divisor; }

// An upper bound on the needs of any `size` strategies.
struct BatchDemand {
  BatchDemand(const RunSpec& spec, std::size_t strategy_count) : size(strategy_count) {
    const auto is_reconciled = [](const StrategySpec& strategy) { return strategy.sim != strategy.live; };
    audit_count = std::min<std::size_t>(size, std::ranges::count_if(spec.strategies, is_reconciled));
    replay_count = size + 2 * audit_count;
    process_count = (spec.cluster.has_predictors ? 4 : 2) * size + replay_count;
    host_count = spec.cluster.hosts != 0 ? spec.cluster.hosts : count_default_hosts(size);
  }

  std::size_t count_host_descriptors(std::size_t session_count) const {
    return kFixedDescriptorCount + kDescriptorsPerHostedSession * divide_rounding_up(session_count, host_count);
  }
  // The relays have a connection to each stream's writer, and a file for the sessions that commit.
  std::size_t count_relay_descriptors() const { return 4 * size + replay_count + audit_count; }
  std::size_t count_descriptors() const {
    return std::max(count_host_descriptors(replay_count), count_host_descriptors(size) + count_relay_descriptors());
  }

  // A `replay` host takes over the relays while the `live` host restarts.
  void add_hosts(std::size_t max_descriptor_count) {
    while (host_count < kMaxAddedHostCount &&
           count_host_descriptors(replay_count) + count_relay_descriptors() > max_descriptor_count) {
      ++host_count;
    }
  }

  std::size_t size;
  std::size_t audit_count;  // Of the workers, each of which writes two streams.
  std::size_t replay_count;
  std::size_t process_count;
  std::uint32_t host_count;
};

BatchDemand choose_batch(const RunSpec& spec, const LocalLimits& limits) {
  const std::size_t total_count = spec.strategies.size();
  // Each batch on the wall clock would take the whole day.
  const bool has_batches = spec.clock == ClockMode::kVirtual;
  const std::size_t max_size = spec.cluster.batch_size != 0 ? spec.cluster.batch_size : kDefaultBatchSize;
  for (std::size_t count = has_batches ? divide_rounding_up(total_count, max_size) : 1;; ++count) {
    BatchDemand batch(spec, divide_rounding_up(total_count, count));
    if (spec.cluster.hosts == 0) batch.add_hosts(limits.descriptor_count);
    // The other half is for threads, nodes and other programs.
    const bool fits =
        batch.count_descriptors() <= limits.descriptor_count && batch.process_count <= limits.process_count / 2;
    if (fits || !has_batches || batch.size <= kMinReducedBatchSize) return batch;
  }
}

}  // namespace

LocalLimits read_local_limits() {
  rlimit user_limit{};
  check_system_call(getrlimit(RLIMIT_NPROC, &user_limit), "getrlimit");
  return {get_max_descriptor_count(),
          std::min<std::size_t>({user_limit.rlim_cur, std::stoull(read_file("/proc/sys/kernel/pid_max")),
                                 read_process_limit("/").value_or(SIZE_MAX)})};
}

void fit_run_to_limits(RunSpec& spec, const LocalLimits& limits) {
  const BatchDemand batch = choose_batch(spec, limits);
  if (batch.count_descriptors() > limits.descriptor_count) {
    throw InputError(
        "{} strategies on {} hosts per path need {} open files in a process, and the hard limit is {}; raise `ulimit "
        "-Hn`",
        batch.size, batch.host_count, batch.count_descriptors(), limits.descriptor_count);
  }
  if (batch.process_count > limits.process_count) {
    throw InputError(
        "{} strategies need {} processes at once, and the limit is {}; raise the lowest of `ulimit -u`, "
        "kernel.pid_max and the cgroup's pids.max",
        batch.size, batch.process_count, limits.process_count);
  }
  spec.cluster.batch_size = batch.size;
  spec.cluster.hosts = batch.host_count;
}

}  // namespace lomond
