#include "cluster/launcher/preflight/stored_builds.h"

#include <algorithm>
#include <set>

#include "base/diagnostic.h"
#include "cluster/launcher/preflight/remote_writes.h"
#include "spec/strategy_spec.h"

namespace lomond {

StoredBuilds::StoredBuilds(Path output_directory, Path cluster_file)
    : output_directory_(std::move(output_directory)), cluster_file_(std::move(cluster_file)) {
  try {
    const Path path = output_directory_ / kRunRecordFile;
    const RunRecord record = decode_run_record(to_bytes(read_file(path)), path);
    run_id_ = record.run_id;
    for (const StrategySpec& strategy : record.spec.strategies)
      strategies_.emplace(strategy.sim.strategy.name, strategy);
    written_files_ = read_written_files(output_directory_ / "unpacked");
  } catch (const Error&) {
    // There is no run, or the resume reports its damage.
  }
}

const StrategySpec* StoredBuilds::find_strategy(const StrategySpec& strategy) const {
  const auto stored = strategies_.find(strategy.sim.strategy.name);
  return stored != strategies_.end() ? &stored->second : nullptr;
}

void StoredBuilds::check_unarchived_files() {
  const auto is_unchanged_entry = [](const std::string& entry) { return entry.starts_with(kUnchangedPrefix); };
  std::set<std::string> build_names;
  for (const auto& [name, strategy] : strategies_) {
    const std::string& build_name = strategy.sim.strategy.build;
    if (std::ranges::none_of(strategy.loaded_paths, is_unchanged_entry) || !build_names.insert(build_name).second)
      continue;
    std::set<Path> paths = list_edited_files(output_directory_, build_name, written_files_);
    if (!paths.empty() && fetch_remote_writes())
      paths = list_edited_files(output_directory_, build_name, written_files_);
    if (paths.empty()) continue;
    throw InputError("the strategy '{}' cannot continue in {}: {}; restore it, or choose another --output", name,
                     output_directory_.string(), describe_edited_file(*paths.begin()));
  }
}

// Any other file is new to the run, and can hold the result of an edit.
void StoredBuilds::record_constructor_writes(const RunSpec& spec) {
  std::set<Path> paths;
  for (const StrategySpec& strategy : spec.strategies) {
    const StrategySpec* stored = find_strategy(strategy);
    // What it has derived from a file that is neither in the stored build nor the run's own can hold an edit too.
    const auto is_new_source = [&](const std::string& entry) {
      std::error_code ignored;
      return !is_write_entry(entry) && std::filesystem::is_regular_file(entry, ignored) &&
             std::ranges::count(stored->loaded_paths, entry) == 0 && !has_written_content(written_files_, entry);
    };
    if (stored == nullptr || std::ranges::any_of(strategy.loaded_paths, is_new_source)) continue;
    for (const std::string& entry : strategy.loaded_paths) {
      if (!is_change_entry(entry)) continue;
      const std::string path = entry.substr(1);
      if (written_files_.contains(path) || std::ranges::count(stored->loaded_paths, kUnchangedPrefix + path) > 0)
        paths.insert(path);
    }
  }
  for (const Path& path : paths) {
    record_written_file(output_directory_ / "unpacked", path);
    written_files_.emplace(path, read_file_fingerprint(path));
  }
}

void StoredBuilds::compare_build(StrategySpec& strategy) {
  const StrategySpec* stored = find_strategy(strategy);
  if (stored == nullptr || strategy.build_path.empty()) return;
  const StrategyConfig& stored_config = stored->sim.strategy;
  if (strategy.sim.strategy.build == stored_config.build) return;
  const auto [entry, is_new] = changes_.try_emplace({stored_config.build, strategy.sim.strategy.build});
  BuildChange& change = entry->second;
  if (is_new) {
    change = find_change(strategy, stored_config.build);
    if (change.is_own_write) {
      print_diagnostic(
          "The strategy '{}' keeps the build with which the run started, although the run has written {}.\n",
          stored_config.name, change.path.string());
    } else {
      print_diagnostic(
          "The strategy '{}' has another build than when the run started: {} is new, changed or no longer loaded.\n",
          stored_config.name,
          change.path.empty() ? strategy.build_path + " or one of its files" : change.path.string());
    }
  }
  if (!change.is_own_write) return;
  strategy.sim.strategy.build = strategy.live.strategy.build = stored_config.build;
  strategy.loaded_paths = stored->loaded_paths;
  // Reading a cache can import further packages.
  std::erase_if(strategy.sim.strategy.installed_packages, [&](const InstalledPackage& package) {
    return std::ranges::count(stored_config.installed_packages, package.name, &InstalledPackage::name) == 0;
  });
  strategy.live.strategy.installed_packages = strategy.sim.strategy.installed_packages;
}

BuildChange StoredBuilds::find_change(const StrategySpec& strategy, const std::string& stored_name) {
  const CollectedBuild build = collect_strategy_build(strategy);
  BuildChange change = find_build_change(output_directory_, stored_name, build, written_files_);
  if (change.is_own_write || change.path.empty() ||
      change.path == get_entry_path(strategy.build_path, strategy.sim.strategy.kind == StrategyKind::kPython))
    return change;
  // A run that continues on its cluster can have rewritten the file since the last fetch.
  if ((!has_remote_writes_ || written_files_.contains(change.path)) && fetch_remote_writes())
    change = find_build_change(output_directory_, stored_name, build, written_files_);
  return change;
}

bool StoredBuilds::fetch_remote_writes() {
  if (cluster_file_.empty()) return false;
  written_files_ = read_written_files(output_directory_ / "unpacked");
  written_files_.merge(fetch_written_files(load_cluster_file(cluster_file_), run_id_));
  return has_remote_writes_ = true;
}

}  // namespace lomond
