#include "telemetry/profile_text.h"

#include <fmt/core.h>

#include <algorithm>

namespace lomond {
namespace {

using TextRow = std::vector<std::string>;

// The first left_column_count columns are aligned left. A table without rows is empty.
std::string format_table(const TextRow& headings, std::vector<TextRow> rows, std::size_t left_column_count = 1) {
  if (rows.empty()) return "";
  rows.insert(rows.begin(), headings);
  std::vector<std::size_t> widths(headings.size());
  for (const TextRow& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) widths[index] = std::max(widths[index], row[index].size());
  }
  std::string text = "\n";
  for (const TextRow& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      const std::string padding(widths[index] - row[index].size(), ' ');
      text += (index == 0 ? "" : "  ") + (index < left_column_count ? row[index] + padding : padding + row[index]);
    }
    text += '\n';
  }
  return text;
}

std::string format_seconds(double seconds) { return seconds < 0 ? "-" : fmt::format("{:.1f} s", seconds); }

std::string format_latency(double microseconds) {
  return microseconds == 0 ? "-" : fmt::format("{:.0f} us", microseconds);
}

std::string format_phases(const RunProfile& profile) {
  std::vector<TextRow> rows;
  for (const ProfilePhase& phase : profile.phases) {
    rows.push_back({phase.name, fmt::format("{} of {} {}", phase.finished_count, phase.count, phase.unit),
                    phase.last_name, format_seconds(phase.p50_seconds), format_seconds(phase.p90_seconds),
                    format_seconds(phase.last_seconds)});
  }
  return format_table({"PHASE", "FINISHED", "LAST ONE", "HALF", "90%", "LAST"}, rows, 3);
}

std::string format_usage(const RunProfile& profile) {
  std::vector<TextRow> rows;
  const auto add_row = [&](const std::string& name, const UsageShares& usage) {
    TextRow& row = rows.emplace_back(TextRow{name});
    for (const double share : {usage.computing, usage.sending, usage.disk, usage.waiting, usage.stolen})
      row.push_back(fmt::format("{:.1f}%", 100 * share));
  };
  add_row("all, until " + format_seconds(profile.usage_end_seconds), profile.usage);
  TextRow headings{"MACHINES", "COMPUTING", "SENDING", "DISK", "WAITING", "STOLEN"};
  const auto add_machine = [&](const ProfileMachine& machine, const char* label) {
    add_row(machine.name + label, machine.usage);
    rows.back().insert(rows.back().end(), {std::to_string(machine.commit_count), format_latency(machine.quorum_us),
                                           format_latency(machine.flush_us)});
  };
  if (profile.machine_count > 1) {
    headings.insert(headings.end(), {"COMMITS", "QUORUM", "FLUSH"});
    for (const ProfileMachine& machine : profile.busiest_machines) add_machine(machine, "");
    for (const char* label = ", slowest session"; const ProfileMachine& machine : profile.critical_machines)
      add_machine(machine, std::exchange(label, ", its peer"));
  }
  std::string text = format_table(headings, rows);
  if (const std::vector<double>& quorums = profile.machine_quorums_us; quorums.size() == 3) {
    text += fmt::format("Mean quorum of a machine: best tenth {}, median {}, worst tenth {}\n",
                        format_latency(quorums[0]), format_latency(quorums[1]), format_latency(quorums[2]));
  }
  for (const char* separator = "CPU seconds: "; const auto& [name, seconds] : profile.cpu_seconds)
    text += fmt::format("{}{} {:.1f}", std::exchange(separator, ", "), name, seconds);
  return profile.cpu_seconds.empty() ? text : text + fmt::format(", other {:.1f}\n", profile.other_cpu_seconds);
}

// The last three columns are of the slowest session that commits.
std::string format_hops(const RunProfile& profile) {
  const auto session = std::ranges::find_if(profile.slowest_sessions,
                                            [](const ProfileSession& entry) { return !entry.commit_hops.empty(); });
  TextRow headings{"COMMIT HOP", "COUNT", "P50", "P99", "MEAN"};
  if (session != profile.slowest_sessions.end())
    headings.insert(headings.end(), {fmt::format("{}/{} P50", session->path, session->strategy), "P99", "MEAN"});
  std::vector<TextRow> rows;
  const auto add_latencies = [&](const ProfileHop& hop) {
    for (const double latency : {hop.p50_us, hop.p99_us, hop.mean_us}) rows.back().push_back(format_latency(latency));
  };
  for (const ProfileHop& hop : profile.commit_hops) {
    rows.push_back({hop.name, std::to_string(hop.count)});
    add_latencies(hop);
    if (session == profile.slowest_sessions.end()) continue;
    const auto own_hop = std::ranges::find(session->commit_hops, hop.name, &ProfileHop::name);
    if (own_hop != session->commit_hops.end()) add_latencies(*own_hop);
  }
  return format_table(headings, rows);
}

std::string format_sessions(const RunProfile& profile) {
  std::vector<TextRow> rows;
  const auto add_row = [&](TextRow row, const SessionSeconds& seconds) {
    for (const double part : {seconds.compute, seconds.commit, seconds.gateway, seconds.feed, seconds.fault})
      row.push_back(format_seconds(part));
    rows.push_back(std::move(row));
  };
  for (const ProfileSession& session : profile.slowest_sessions) {
    add_row(
        {session.path + "/" + session.strategy, session.machine, session.reason, std::to_string(session.commit_count)},
        session.seconds);
    rows.back().insert(rows.back().end(), {format_seconds(session.cpu_seconds), std::to_string(session.machine_count)});
  }
  for (const auto& [path, seconds] : profile.session_seconds) add_row({"all of " + path, "", "", ""}, seconds);
  return format_table({"SLOWEST SESSIONS", "MACHINE", "REASON", "COMMITS", "COMPUTE", "COMMIT", "GATEWAY", "FEED",
                       "FAULT", "CPU", "MACHINES"},
                      rows, 3);
}

}  // namespace

std::string format_profile_text(const RunProfile& profile) {
  std::string text = fmt::format("{}: {} on {} machine{}\n", profile.state, format_seconds(profile.duration_seconds),
                                 profile.machine_count, profile.machine_count == 1 ? "" : "s");
  if (profile.limit.seconds > 0)
    text += fmt::format("limit: {}, for {}\n", format_seconds(profile.limit.seconds), profile.limit.description);
  if (!profile.advice.empty()) text += profile.advice + "\n";
  return text + format_phases(profile) + format_usage(profile) + format_hops(profile) + format_sessions(profile);
}

}  // namespace lomond
