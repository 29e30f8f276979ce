#include "cluster/launcher/preflight/stored_builds.h"

#include <algorithm>
#include <set>

#include "base/diagnostic.h"
#include "spec/strategy_spec.h"

namespace lomond {

StoredBuilds::StoredBuilds(Path output_directory) : output_directory_(std::move(output_directory)) {
  try {
    const Path path = output_directory_ / kRunRecordFile;
    const RunRecord record = decode_run_record(to_bytes(read_file(path)), path);
    if (record.rules.files != kCurrentRules.files) return;  // It does not resume.
    for (const StrategySpec& strategy : record.spec.strategies)
      strategies_.emplace(strategy.sim.strategy.name, strategy);
  } catch (const Error&) {
    // There is no run, or the resume reports its damage.
  }
}

const StrategySpec* StoredBuilds::find_strategy(const StrategySpec& strategy) const {
  const auto stored = strategies_.find(strategy.sim.strategy.name);
  return stored != strategies_.end() ? &stored->second : nullptr;
}

void StoredBuilds::check_unarchived_files() const {
  std::set<LoadTrace> traces;
  for (const auto& [name, strategy] : strategies_) {
    if (!traces.insert(strategy.loaded_paths).second) continue;
    std::set<Path> paths = list_fingerprinted_paths(strategy.loaded_paths, false);
    for (const Path& path : list_trace_paths(strategy.loaded_paths, TraceKind::kChanged)) paths.erase(path);
    std::erase_if(paths, [](const Path& path) { return !has_path(path); });  // Its package may have moved.
    if (paths.empty()) continue;
    throw InputError(
        "the strategy '{}' cannot continue in {}: {} has changed since its constructor read it; restore it, or choose "
        "another --output",
        name, output_directory_.string(), paths.begin()->string());
  }
}

void StoredBuilds::compare_build(StrategySpec& strategy) {
  const StrategySpec* stored = find_strategy(strategy);
  if (stored == nullptr || strategy.build_path.empty()) return;
  const StrategyConfig& stored_config = stored->sim.strategy;
  if (strategy.sim.strategy.build != stored_config.build) {
    const auto [entry, is_new] = edited_files_.try_emplace({stored_config.build, strategy.sim.strategy.build});
    std::optional<Path>& edited_file = entry->second;
    if (is_new) {
      edited_file = find_edited_file(output_directory_ / "builds" / stored_config.build, stored->loaded_paths,
                                     get_build_sources(strategy));
    }
    if (is_new && edited_file) {
      print_diagnostic(
          "The strategy '{}' has another build than when the run started: {} is new, changed or no longer loaded.\n",
          stored_config.name,
          edited_file->empty() ? strategy.build_path + " or one of its files" : edited_file->string());
    }
    if (edited_file) return;
    strategy.sim.strategy.build = strategy.live.strategy.build = stored_config.build;
    // Reading a cache can import further packages.
    std::erase_if(strategy.sim.strategy.installed_packages, [&](const InstalledPackage& package) {
      return std::ranges::count(stored_config.installed_packages, package.name, &InstalledPackage::name) == 0;
    });
    strategy.live.strategy.installed_packages = strategy.sim.strategy.installed_packages;
  }
  // What this command's constructor has written is no edit for the next command either.
  const std::set<Path> changed_paths = list_trace_paths(strategy.loaded_paths, TraceKind::kChanged);
  strategy.loaded_paths = stored->loaded_paths;
  for (const Path& path : changed_paths) strategy.loaded_paths.push_back(make_trace_entry(TraceKind::kChanged, path));
  remove_duplicates(strategy.loaded_paths);
}

}  // namespace lomond
