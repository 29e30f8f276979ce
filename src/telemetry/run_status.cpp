#include "telemetry/run_status.h"

#include "base/text/units.h"
#include "spec/run_lock.h"

namespace lomond {
namespace {

constexpr std::uint32_t kStatusFormatVersion = 3;
constexpr std::string_view kStatusFile = "status.bin";

template <typename Range, typename Format>
std::string join_items(const Range& items, std::string_view separator, Format format_item) {
  std::string text;
  for (const auto& item : items) text.append(text.empty() ? "" : separator).append(format_item(item));
  return text;
}

// Names of counters, nodes, machines and strategies need no JSON escapes.
std::string format_counters(const std::vector<CounterValue>& counters) {
  return join_items(counters, ", ",
                    [](const auto& counter) { return fmt::format(R"("{}": {})", counter.name, counter.value); });
}

// Returns the percentiles of the sessions' longest stalls, for each path.
std::string format_stalls(const std::vector<SessionTiming>& timings) {
  std::map<std::string, std::vector<std::uint64_t>> stalls;
  for (const auto& [stream, counters] : timings) {
    const auto stall = std::ranges::find(counters, kLongestStallCounter, &CounterValue::name);
    if (stall != counters.end()) stalls[stream.substr(0, stream.find('/'))].push_back(stall->value);
  }
  for (auto& [path, values] : stalls) std::ranges::sort(values);
  return join_items(stalls, ", ", [](const auto& entry) {
    const std::vector<std::uint64_t>& values = entry.second;
    return fmt::format(R"("{}": {{"p50_ms": {}, "p99_ms": {}, "max_ms": {}}})", entry.first, values[values.size() / 2],
                       values[values.size() * 99 / 100], values.back());
  });
}

// A power loss can leave any part of an unflushed file zeroed or missing. No result depends on such a status.
std::optional<RunStatus> decode_run_status(std::string content) {
  if (content.empty() || content[0] == 0) return std::nullopt;
  if (content[0] == 1) content += to_text(encode_value(std::string(), Bottleneck()));
  if (content[0] <= 2) content += to_text(encode_value(std::vector<SessionStall>()));
  Decoder decoder(to_bytes(content));
  if (decoder.read<std::uint32_t>() > kStatusFormatVersion) throw Error("{} has an unknown version", kStatusFile);
  try {
    return decoder.read<RunStatus>();
  } catch (const Error&) {
    return std::nullopt;
  }
}

RunStatus read_stored_status(const Path& directory) {
  const Path path = directory / kStatusFile;
  return decode_run_status(std::filesystem::exists(path) ? read_file(path) : "")
      .value_or(RunStatus{.state = "interrupted"});
}

}  // namespace

void write_run_status(const Path& directory, const RunStatus& status) {
  const Bytes content = encode_value(kStatusFormatVersion, status);
  if (status.state == "finished") return replace_file_durably(directory / kStatusFile, to_text(content));
  replace_file(directory / kStatusFile, to_text(content));
}

bool was_running_at_last_status(const Path& directory) { return read_stored_status(directory).state == "running"; }

RunStatus read_run_status(const Path& directory) {
  RunStatus status = read_stored_status(directory);
  // A new launcher takes the lock before it replaces the status.
  const bool has_exited = find_run_lock_holder(directory) != status.launcher_pid;
  if (status.state != "finished" && has_exited) status.state = "interrupted";
  if (status.state != "running") {
    for (NodeSummary& node : status.nodes) node.state = "stopped";
    status.bottleneck = {};
  }
  return status;
}

std::string format_progress_line(const RunStatus& status) {
  return fmt::format("{:5.1f}%  tape {}  {:.2f} M messages/s  {:.0f} s elapsed  {:.0f} s remaining{}{}",
                     100 * status.progress, format_time_of_day(status.tape_time).substr(0, 8),
                     status.messages_per_second / 1e6, status.elapsed_seconds, status.remaining_seconds,
                     status.bottleneck.text.empty() ? "" : "  waiting for ", status.bottleneck.text);
}

std::string format_status_text(const RunStatus& status) {
  constexpr std::string_view kRow = "{:<16}{:<16}{:>8}  {:<12}{}\n";
  return fmt::format("{}: {}\n", status.state, format_progress_line(status)) +
         fmt::format(kRow, "NODE", "MACHINE", "PID", "STATE", "RESTARTS") +
         join_items(status.nodes, "", [&](const auto& node) {
           return fmt::format(kRow, node.name, node.machine, node.pid, node.state, node.restart_count);
         });
}

std::string format_status_json(const RunStatus& status) {
  const std::string nodes = join_items(status.nodes, ",\n  ", [](const NodeSummary& node) {
    return fmt::format(
        R"({{"name": "{}", "role": "{}", "machine": "{}", "endpoint": "{}", "pid": {}, "state": "{}", "restarts": {}}})",
        node.name, get_name(node.role), node.machine, format_endpoint(node.endpoint), node.pid, node.state,
        node.restart_count);
  });
  const std::string sessions = join_items(status.session_timings, ",\n  ", [](const SessionTiming& timing) {
    return fmt::format(R"("{}": {{{}}})", timing.stream, format_counters(timing.counters));
  });
  const std::string long_stalls = join_items(status.long_stalls, ",\n  ", [](const SessionStall& stall) {
    return fmt::format(R"({{"session": "{}", "machine": "{}", "start_unix_ms": {}, "duration_ms": {}}})", stall.stream,
                       stall.machine, stall.start_time / kMillisecond, stall.duration / kMillisecond);
  });
  return fmt::format(R"({{"state": "{}", "progress": {:.6f}, "elapsed_seconds": {:.3f}, "remaining_seconds": {:.3f},
 "messages_per_second": {:.0f}, "tape_time": {}, "slowest_strategy": "{}",
 "bottleneck": "{}", "bottleneck_kind": "{}", "controller": "{}",
 "stalls": {{{}}},
 "long_stalls": [{}],
 "counters": {{{}}},
 "sessions": {{{}}},
 "nodes": [{}]}}
)",
                     status.state, status.progress, status.elapsed_seconds, status.remaining_seconds,
                     status.messages_per_second, status.tape_time, status.slowest_strategy, status.bottleneck.text,
                     status.bottleneck.kind, status.controller, format_stalls(status.session_timings), long_stalls,
                     format_counters(status.counters), sessions, nodes);
}

}  // namespace lomond
