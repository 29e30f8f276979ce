#include "spec/run_archive.h"

#include <csignal>
#include <fstream>
#include <future>

#include "base/diagnostic.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "io/mapped_file.h"
#include "io/network/channel.h"
#include "journal/directory/directory_store.h"
#include "spec/remote_run_index.h"
#include "spec/run_lock.h"
#include "spec/strategy_spec.h"
#include "spec/tape_identity.h"
#include "strategy_package/build_archive.h"
#include "strategy_package/installed_packages.h"
#include "strategy_package/load_trace.h"

namespace lomond {
namespace {

constexpr std::string_view kAnnotationFile = "annotations.txt";

// A larger tape is hashed in the background.
constexpr std::uint64_t kMaxForegroundHashSize = 256 << 20;
constexpr std::size_t kBackgroundHashThreadCount = 2;

std::optional<std::uint64_t> inherited_program_hash;

void write_run_record(const Path& directory, const RunRecord& record) {
  replace_file_durably(directory / kRunRecordFile, to_text(encode_run_record(record)));
}

// A launcher that was killed at its start leaves a lock file and a temporary file.
void check_directory_is_unused(const Path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (name == kRunLockFile || name == fmt::format("{}.tmp", kRunRecordFile)) continue;
    throw InputError("{} is not empty and holds no run; choose another --output", directory.string());
  }
}

void check_resumed_tape(const RunRecord& stored, const TapeFile& tape, const Path& directory) {
  const TapeMatch match = tape.compare_with_run(stored);
  if (match == TapeMatch::kUnavailable) throw Error("the tape {} is no longer readable", tape.get_path().string());
  if (match == TapeMatch::kUnhashed) {
    throw InputError(
        "the tape {} was modified or replaced, and the run in {} stopped before it had hashed the original; choose "
        "another --output or delete it",
        tape.get_path().string(), directory.string());
  }
  if (match == TapeMatch::kDifferent)
    throw InputError("{} holds a run with a different tape; choose another --output or delete it", directory.string());
}

void check_resumable_versions(const RunRecord& stored, const Path& directory) {
  constexpr std::string_view kHint =
      "This program can read the run but not resume it; use the release that started it, or choose another --output";
  if (const std::string rules = describe_rule_differences(stored.rules, kCurrentRules); !rules.empty()) {
    throw InputError("the run in {} and this program have different rules: {}. {}", directory.string(), rules, kHint);
  }
  if (stored.recovery_state_version != kRecoveryStateVersion) {
    throw InputError("the run in {} has recovery state version {}; expected {}. {}", directory.string(),
                     stored.recovery_state_version, kRecoveryStateVersion, kHint);
  }
}

// The parent directory may be read-only, or on another file system.
void try_add_remote_run(const Path& directory, const RunRecord& record) {
  try {
    add_remote_run(directory, RemoteRun::from_record(record));
  } catch (const std::filesystem::filesystem_error& error) {
    print_diagnostic("warning: if {} is deleted by hand, its replicas will stay on the machines: {}\n",
                     directory.string(), error.what());
  }
}

void archive_builds(const Path& directory, const RunSpec& spec) {
  std::filesystem::create_directories(directory);
  std::set<Path> targets;
  for (const StrategySpec& strategy : spec.strategies) {
    const Path target = directory / strategy.sim.strategy.build;
    if (strategy.build_path.empty() || !targets.insert(target).second) continue;
    if (std::filesystem::exists(target) && has_named_hash(target, read_file(target))) continue;
    // The strategies that share the build can each examine and write other files.
    StrategySpec combined = strategy;
    for (const StrategySpec& other : spec.strategies) {
      if (other.sim.strategy.build == strategy.sim.strategy.build && other.loaded_paths != strategy.loaded_paths)
        std::ranges::copy(other.loaded_paths, std::back_inserter(combined.loaded_paths));
    }
    remove_duplicates(combined.loaded_paths);
    replace_file_durably(target, read_strategy_build(combined));
  }
}

// A rejection would halt the strategy's sessions for good.
void check_no_new_rejection(const RunSpec& stored, const RunSpec& requested, const Path& directory) {
  for (std::size_t index = 0; index < std::min(stored.strategies.size(), requested.strategies.size()); ++index) {
    const StrategySpec& strategy = requested.strategies[index];
    if (strategy.rejection.empty() || !stored.strategies[index].rejection.empty()) continue;
    throw InputError(
        "{} was not resumed, because the strategy '{}' loaded when the run started and now does not; "
        "restore its environment, or choose another --output",
        directory.string(), strategy.sim.strategy.name);
  }
}

}  // namespace

void inherit_program_hash(std::uint64_t hash) { inherited_program_hash = hash; }

std::uint64_t get_program_hash() {
  static const std::uint64_t hash = inherited_program_hash
                                        ? *inherited_program_hash
                                        : hash_bytes(to_bytes(MappedFile("/proc/self/exe").get_content()));
  return hash;
}

std::string find_run_difference(const RunRecord& stored, const RunRecord& requested) {
  const auto is_same_strategy = [](const StrategySpec& left, const StrategySpec& right) {
    return left.sim == right.sim && left.live == right.live;
  };
  const auto is_same_session = [](const OutsideSession& left, const OutsideSession& right) {
    return left.username == right.username && left.version == right.version;
  };
  if (stored.kind != requested.kind) return "command";
  if (stored.spec.seed != requested.spec.seed) return "seed";
  if (stored.cluster_file.empty() != requested.cluster_file.empty()) return "cluster file";
  for (std::size_t index = 0; index < std::min(stored.spec.strategies.size(), requested.spec.strategies.size());
       ++index) {
    const auto names = list_changed_packages(stored.spec.strategies[index].sim.strategy,
                                             requested.spec.strategies[index].sim.strategy);
    if (!names.empty()) return fmt::format("installed package '{}'", names.front());
  }
  const bool is_same_spec = std::ranges::equal(stored.spec.strategies, requested.spec.strategies, is_same_strategy) &&
                            std::ranges::equal(stored.spec.sessions, requested.spec.sessions, is_same_session) &&
                            stored.spec.venue == requested.spec.venue &&
                            encode_value(stored.spec.wall) == encode_value(requested.spec.wall);
  return is_same_spec ? "" : "spec or strategy build";
}

std::string Annotation::get_failed_node() const {
  // The other injected faults end in a restart, which has its own annotation.
  for (const char* fault : {"pause", "partition", "outbound partition", "inbound partition", "connection reset",
                            "slow disk", "stalled disk", "worker kill"}) {
    if (text.starts_with(fmt::format("injected {} of ", fault))) return text.substr(text.rfind(' ') + 1);
  }
  const std::string node = text.substr(0, text.find(' '));
  return text == node + " restarted" || text == node + " failed" || text.starts_with(node + " failed: ") ? node : "";
}

// Adds the tape's hash to run.bin while the run proceeds. Destroying it stops the work.
class RunArchive::TapeHasher {
 public:
  TapeHasher(const Path& directory, const RunRecord& record, const std::shared_ptr<const TapeFile>& tape) {
    // The thread inherits this mask, so that signals reach the launcher's event loop.
    sigset_t all_signals;
    sigset_t previous_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    hash_ = std::async(std::launch::async, record_hash, directory, record, tape, stop_source_.get_token());
    pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  }
  TapeHasher(const TapeHasher&) = delete;
  TapeHasher& operator=(const TapeHasher&) = delete;
  ~TapeHasher() { stop_source_.request_stop(); }

  // Returns nullopt if the tape changed or its machine was lost while it was read.
  std::optional<std::uint64_t> wait_for_hash() const { return hash_.get(); }
  bool is_done() const { return hash_.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }

 private:
  static std::optional<std::uint64_t> record_hash(const Path& directory, RunRecord record,
                                                  const std::shared_ptr<const TapeFile>& tape,
                                                  const std::stop_token& stop_token) {
    record.tape_hash = tape->compute_hash(kBackgroundHashThreadCount, stop_token);
    // A file that has been moved or deleted meanwhile was read through its descriptor.
    if (!record.tape_hash || tape->read_fingerprint().value_or(record.tape_fingerprint) != record.tape_fingerprint)
      return std::nullopt;
    write_run_record(directory, record);
    return record.tape_hash;
  }

  std::stop_source stop_source_;
  std::shared_future<std::optional<std::uint64_t>> hash_;
};

RunArchive::RunArchive(const Path& directory) : directory_(std::filesystem::absolute(directory)) {
  if (!std::filesystem::is_regular_file(directory / kRunRecordFile)) {
    throw InputError("{} is not the output directory of a run: it has no {}", directory.string(), kRunRecordFile);
  }
  record_ = decode_run_record(to_bytes(read_file(directory / kRunRecordFile)), directory / kRunRecordFile);
  add_shared_inputs_of_run(directory_);
  open_store_ = share_journal_directory(get_journal_directory(), record_.get_journal_identity());
}

RunArchive RunArchive::create_or_resume(const Path& directory, RunKind kind, const RunSpec& spec,
                                        const std::shared_ptr<const TapeFile>& tape, const Path& cluster_file,
                                        bool allow_different_build, bool (*is_finished)(const Path& directory)) {
  const std::optional<std::uint64_t> tape_fingerprint = tape->read_fingerprint();
  if (!tape_fingerprint) throw InputError("the tape {} is not a file", spec.tape_path);
  RunRecord record{kind,
                   hash_bytes(generate_key()),
                   get_program_hash(),
                   *tape_fingerprint,
                   cluster_file.empty() ? "" : std::filesystem::absolute(cluster_file).string(),
                   spec,
                   kCurrentRules,
                   kRecoveryStateVersion};
  record.start_time = std::time(nullptr);
  record.has_journal_identity = true;
  if (std::error_code error; !std::filesystem::create_directories(directory, error) && error) {
    throw InputError("cannot create the output directory {}: {}", directory.string(), error.message());
  }
  if (!std::filesystem::exists(directory / kRunRecordFile)) check_directory_is_unused(directory);
  auto lock = std::make_shared<FileDescriptor>(lock_run_directory(directory));
  if (!lock->is_open()) throw InputError("another run is writing to {}", directory.string());

  const bool is_resumed = std::filesystem::exists(directory / kRunRecordFile);
  const auto open_locked_archive = [&] {
    RunArchive archive(directory);
    archive.lock_ = lock;
    archive.tape_ = tape;
    archive.is_resumed_ = is_resumed;
    return archive;
  };
  if (is_resumed) {
    RunArchive archive = open_locked_archive();
    const RunRecord& stored = archive.record_;
    check_resumable_versions(stored, directory);
    if (const std::string difference = find_run_difference(stored, record); !difference.empty()) {
      throw InputError("{} holds a run with a different {}; choose another --output or delete it", directory.string(),
                       difference);
    }
    if (stored.program_hash != record.program_hash && !allow_different_build) {
      throw InputError("{} holds a run of a different build of lomond; resume it with that build or add {}",
                       directory.string(), "--allow-different-build");
    }
    check_resumed_tape(stored, *tape, directory);
    if (is_finished(directory)) {
      if (std::ranges::equal(stored.spec.strategies, spec.strategies, {}, &StrategySpec::limits,
                             &StrategySpec::limits) &&
          stored.spec.firm_limits == spec.firm_limits &&
          (kind != RunKind::kServe || stored.spec.session_limits == spec.session_limits))
        return archive;
      throw InputError("{} holds a finished run with different [limits]; choose another --output or delete it",
                       directory.string());
    }
    check_no_new_rejection(stored.spec, spec, directory);
    record.tape_hash = stored.tape_hash;
    record.start_time = stored.start_time;
    record.has_mixed_builds = stored.has_mixed_builds || stored.program_hash != record.program_hash;
    record.program_hash = stored.program_hash;
    // The stored streams depend on these values.
    record.run_id = stored.run_id;
    record.has_journal_identity = stored.has_journal_identity;
    record.spec.cluster.journal_groups = stored.spec.cluster.journal_groups;
    record.spec.cluster.journal_assignments = stored.spec.cluster.journal_assignments;
    record.spec.cluster.slice_messages = stored.spec.cluster.slice_messages;
    record.spec.cluster.checkpoint_slices = stored.spec.cluster.checkpoint_slices;
  }
  if (!record.tape_hash && tape->get_size() <= kMaxForegroundHashSize) {
    record.tape_hash = tape->compute_hash(get_core_count(), {});
  }
  write_run_record(directory, record);
  flush_directory(directory / "..");
  if (!cluster_file.empty()) try_add_remote_run(directory, record);
  replace_file_durably(directory / "spec.toml", spec.text);
  RunArchive archive = open_locked_archive();
  archive_builds(archive.get_builds_directory(), spec);
  write_shared_inputs(list_shared_inputs(spec), directory);
  if (!record.tape_hash) archive.tape_hasher_ = std::make_shared<TapeHasher>(archive.directory_, record, tape);
  return archive;
}

void RunArchive::confirm_journalled_tape(std::optional<std::uint64_t> journalled_hash) const {
  if (!journalled_hash) throw Error("the journal lacks the hash of the tape {}", record_.spec.tape_path);
  const std::optional<std::uint64_t> expected_hash = tape_hasher_ ? tape_hasher_->wait_for_hash() : record_.tape_hash;
  if (!expected_hash) {
    throw InputError(
        "the tape {} changed or became unavailable before it was hashed; repeat the command when the untouched file is "
        "available, or choose another --output",
        record_.spec.tape_path);
  }
  if (journalled_hash == expected_hash) return;
  throw InputError(
      "the sequencer read a tape with hash {:016x} at {}; expected {:016x}. Its machine has another file there, or the "
      "file changed during the run; restore it and choose another --output",
      *journalled_hash, record_.spec.tape_path, *expected_hash);
}

void RunArchive::confirm_tape(std::optional<std::uint64_t> journalled_hash) {
  confirm_journalled_tape(journalled_hash);
  if (tape_hasher_) record_.tape_hash = tape_hasher_->wait_for_hash();
  // A tape that was deleted or lost after the sequencer had read it has changed no result.
  const TapeMatch match = tape_->compare_with_run(record_);
  if (match == TapeMatch::kSame || match == TapeMatch::kUnavailable) return;
  throw InputError("the tape {} changed during the run; restore it and repeat the command, or choose another --output",
                   record_.spec.tape_path);
}

std::uint64_t RunArchive::get_tape_size() const { return tape_->get_size(); }

std::optional<std::uint64_t> RunArchive::poll_tape_hash() const {
  return tape_hasher_ && tape_hasher_->is_done() ? tape_hasher_->wait_for_hash() : record_.tape_hash;
}

bool RunArchive::is_journal_remote() const {
  return !record_.cluster_file.empty() && !has_local_journal(get_journal_directory());
}

void RunArchive::append_annotation(const Annotation& annotation) const {
  std::ofstream(directory_ / kAnnotationFile, std::ios::app) << annotation.time << ' ' << annotation.text << '\n';
}

std::vector<Annotation> RunArchive::read_annotations() const {
  std::vector<Annotation> annotations;
  std::ifstream file(directory_ / kAnnotationFile);
  for (Annotation annotation; file >> annotation.time >> std::ws && std::getline(file, annotation.text);) {
    annotations.push_back(annotation);
  }
  std::ranges::stable_sort(annotations, {}, &Annotation::time);
  return annotations;
}

}  // namespace lomond
