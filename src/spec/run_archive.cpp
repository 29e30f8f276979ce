#include "spec/run_archive.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

#include "base/hash.h"
#include "io/channel.h"
#include "journal/directory_store.h"
#include "spec/strategy_spec.h"

namespace lomond {
namespace {

constexpr std::string_view kAnnotationFile = "annotations.txt";

// Hashes small tapes whole and samples large ones. The sequencer checks its own position when it resumes.
std::uint64_t fingerprint_tape(const Path& path) {
  constexpr std::uint64_t kSampleSize = 1 << 20;
  constexpr std::uint64_t kSampleCount = 64;
  if (!std::filesystem::is_regular_file(path)) throw InputError("the tape {} is not a file", path.string());
  const FileDescriptor file = open_file(path, O_RDONLY);
  const std::uint64_t size = std::filesystem::file_size(path);
  const bool is_sampled = size > kSampleSize * kSampleCount;
  std::uint64_t hash =
      is_sampled ? size ^ mix_bits(std::filesystem::last_write_time(path).time_since_epoch().count()) : 0;
  Bytes sample(kSampleSize);
  for (std::uint64_t offset = 0; offset < size; offset += std::max(kSampleSize, size / kSampleCount)) {
    const ssize_t count =
        check_system_call(pread(file.get(), sample.data(), sample.size(), static_cast<off_t>(offset)), "pread");
    hash = hash_bytes(ByteSpan(sample).first(count), hash);
  }
  return hash;
}

// Returns what makes the results of two runs differ, or an empty string.
std::string find_difference(const RunRecord& stored, const RunRecord& requested) {
  const auto is_same_strategy = [](const StrategySpec& left, const StrategySpec& right) {
    return left.sim == right.sim && left.live == right.live;
  };
  if (stored.kind != requested.kind) return "command";
  if (stored.tape_fingerprint != requested.tape_fingerprint) return "tape";
  if (stored.spec.seed != requested.spec.seed) return "seed";
  if (stored.cluster_file != requested.cluster_file) return "cluster file";
  const bool is_same_spec = std::ranges::equal(stored.spec.strategies, requested.spec.strategies, is_same_strategy) &&
                            std::ranges::equal(stored.spec.sessions, requested.spec.sessions, {},
                                               &OutsideSession::username, &OutsideSession::username) &&
                            stored.spec.venue == requested.spec.venue &&
                            encode_value(stored.spec.wall) == encode_value(requested.spec.wall);
  return is_same_spec ? "" : "spec or strategy build";
}

void check_resumable_versions(const RunRecord& stored, const Path& directory) {
  constexpr std::string_view kRemedy =
      "This program can read the run but not resume it; use the release that started it, or choose another --output";
  if (const std::string rules = describe_rule_differences(stored.rules, kCurrentRules); !rules.empty()) {
    throw InputError("the run in {} and this program have different rules: {}. {}", directory.string(), rules, kRemedy);
  }
  if (stored.recovery_state_version != kRecoveryStateVersion) {
    throw InputError("the run in {} has recovery state version {}; expected {}. {}", directory.string(),
                     stored.recovery_state_version, kRecoveryStateVersion, kRemedy);
  }
}

void archive_builds(const Path& directory, const RunSpec& spec) {
  std::filesystem::create_directories(directory);
  for (const StrategySpec& strategy : spec.strategies) {
    const Path target = directory / strategy.sim.strategy.build;
    if (!strategy.build_path.empty() && !std::filesystem::exists(target)) {
      replace_file_durably(target, read_strategy_build(strategy));
    }
  }
}

}  // namespace

std::uint64_t get_program_hash() {
  static const std::uint64_t hash = hash_bytes(to_bytes(read_file("/proc/self/exe")));
  return hash;
}

FileDescriptor lock_run_directory(const Path& directory) {
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return {};
  // Testing a flock takes it, which could refuse a launcher. A record lock has a query, but on a directory it cannot be
  // exclusive.
  struct flock record_lock{};
  record_lock.l_type = F_RDLCK;
  check_system_call(fcntl(lock.get(), F_OFD_SETLK, &record_lock), "F_OFD_SETLK");
  return lock;
}

bool is_run_directory_locked(const Path& directory) {
  struct flock record_lock{};
  record_lock.l_type = F_WRLCK;
  check_system_call(fcntl(open_file(directory, O_RDONLY).get(), F_OFD_GETLK, &record_lock), "F_OFD_GETLK");
  return record_lock.l_type != F_UNLCK;
}

RunArchive::RunArchive(const Path& directory) : directory_(std::filesystem::absolute(directory)) {
  if (!std::filesystem::is_regular_file(directory / kRunRecordFile)) {
    throw InputError("{} is not the output directory of a run: it has no {}", directory.string(), kRunRecordFile);
  }
  record_ = decode_run_record(to_bytes(read_file(directory / kRunRecordFile)), directory / kRunRecordFile);
  add_shared_inputs_of_run(directory_);
  open_store_ = [journal = get_journal_directory()] { return open_journal_directory(journal); };
}

RunArchive RunArchive::create_or_resume(const Path& directory, RunKind kind, const RunSpec& spec,
                                        const Path& cluster_file, bool allow_different_build) {
  RunRecord record{kind,
                   hash_bytes(generate_key()),
                   get_program_hash(),
                   fingerprint_tape(spec.tape_path),
                   cluster_file.empty() ? "" : std::filesystem::canonical(cluster_file).string(),
                   spec,
                   kCurrentRules,
                   kRecoveryStateVersion};
  if (std::error_code error; !std::filesystem::create_directories(directory, error) && error) {
    throw InputError("cannot create the output directory {}: {}", directory.string(), error.message());
  }
  auto lock = std::make_shared<FileDescriptor>(lock_run_directory(directory));
  if (!lock->is_open()) throw InputError("another run is writing to {}", directory.string());

  if (std::filesystem::exists(directory / kRunRecordFile)) {
    const RunRecord stored = RunArchive(directory).record_;
    check_resumable_versions(stored, directory);
    if (const std::string difference = find_difference(stored, record); !difference.empty()) {
      throw InputError("{} holds a run with a different {}; choose another --output or delete it", directory.string(),
                       difference);
    }
    if (stored.program_hash != record.program_hash && !allow_different_build) {
      throw InputError("{} holds a run of a different build of lomond; resume it with that build or add {}",
                       directory.string(), "--allow-different-build");
    }
    record.program_hash = stored.program_hash;
    // The stored streams depend on these values.
    record.run_id = stored.run_id;
    record.spec.cluster.journal_groups = stored.spec.cluster.journal_groups;
    record.spec.cluster.slice_messages = stored.spec.cluster.slice_messages;
    record.spec.cluster.checkpoint_slices = stored.spec.cluster.checkpoint_slices;
  } else {
    std::filesystem::remove(directory / (std::string(kRunRecordFile) + ".tmp"));
    if (!std::filesystem::is_empty(directory)) {
      throw InputError("{} is not empty and holds no run; choose another --output", directory.string());
    }
  }
  replace_file_durably(directory / kRunRecordFile, to_text(encode_run_record(record)));
  flush_directory(directory / "..");
  replace_file(directory / "spec.toml", spec.text);
  RunArchive archive(directory);
  archive_builds(archive.get_builds_directory(), spec);
  write_shared_inputs(list_shared_inputs(spec), directory);
  archive.lock_ = std::move(lock);
  return archive;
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
