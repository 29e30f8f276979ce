#include "production/production_import.h"

#include "base/parallel.h"
#include "feed/sequencer/feed_writer.h"
#include "feed/sequencer/sequencer.h"
#include "io/process.h"
#include "journal/directory/directory_store.h"
#include "parity/report/run_outcome.h"
#include "production/import_outcome.h"
#include "production/session_simulation.h"
#include "spec/run_archive.h"
#include "spec/run_lock.h"
#include "spec/tape_identity.h"

namespace lomond {
namespace {

constexpr std::string_view kWorkDirectory = "import.partial";
constexpr std::string_view kCleanedTapeFile = "cleaned.itch.zst";
constexpr std::uint32_t kImportSliceMessages = 1 << 17;
// Each login that is simulated has a slice and its own books in memory.
constexpr std::size_t kMaxImportThreadCount = 8;

std::size_t get_import_thread_count() { return std::min(get_core_count(), kMaxImportThreadCount); }

// Holds the lock of the output directory, and the files that are not yet part of its run.
class ImportDirectory {
 public:
  explicit ImportDirectory(const Path& path) : path_(std::filesystem::absolute(path).lexically_normal()) {
    std::error_code error;
    is_new_ = std::filesystem::create_directories(path, error);
    if (error) throw InputError("cannot create the output directory {}: {}", path.string(), error.message());
    // An import that was killed leaves these two.
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      if (entry.path().filename() != kRunLockFile && entry.path().filename() != kWorkDirectory)
        throw InputError("{} is not empty; choose another --output or delete it", path.string());
    }
    lock_ = lock_run_directory(path);
    if (!lock_.is_open()) throw InputError("another command is writing to {}", path.string());
    std::filesystem::remove_all(get_work_path());
    std::filesystem::create_directory(get_work_path());
  }
  ImportDirectory(const ImportDirectory&) = delete;
  ImportDirectory& operator=(const ImportDirectory&) = delete;
  ~ImportDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(get_work_path(), ignored);
    if (std::filesystem::exists(path_ / kRunRecordFile, ignored)) return;
    std::filesystem::remove(path_ / kRunLockFile, ignored);
    if (is_new_) std::filesystem::remove(path_, ignored);
  }

  const Path& get_path() const { return path_; }
  Path get_work_path() const { return path_ / kWorkDirectory; }

  // run.bin goes last, because it makes the directory a run.
  void publish_run(const Path& run_path) const {
    for (const auto& entry : std::vector(std::filesystem::directory_iterator(run_path), {})) {
      const Path name = entry.path().filename();
      if (name != kRunLockFile && name != kRunRecordFile) std::filesystem::rename(entry.path(), path_ / name);
    }
    flush_directory(path_);
    std::filesystem::rename(run_path / kRunRecordFile, path_ / kRunRecordFile);
    flush_directory(path_);
    flush_directory(path_ / "..");
  }

 private:
  Path path_;
  bool is_new_ = false;
  FileDescriptor lock_;
};

void read_sessions(const Path& spool_directory, ImportOutcome& outcome) {
  OrderCapture capture = read_order_capture(outcome.capture_path, spool_directory);
  outcome.warnings = std::move(capture.warnings);
  outcome.sessions.resize(capture.logins.size());
  run_in_parallel(capture.logins.size(), get_import_thread_count(), [&](std::size_t index) {
    outcome.sessions[index] = pair_messages(capture.logins[index]);
    std::filesystem::remove(capture.logins[index].orders_path);
    std::filesystem::remove(capture.logins[index].reports_path);
  });
  for (const ProductionSession& session : outcome.sessions) {
    if (session.lost_count == 0) continue;
    outcome.warnings.push_back(fmt::format("Order messages of {} that are omitted, because they got no answer: {}.",
                                           session.login.name, session.lost_count));
  }
  std::erase_if(outcome.sessions, [](const ProductionSession& session) { return session.order_message_count == 0; });
  if (outcome.sessions.empty())
    throw InputError("the capture {} cannot be imported: none of its orders has an answer",
                     outcome.capture_path.string());
}

RunSpec make_import_spec(const ImportOutcome& outcome, const Path& directory) {
  RunSpec spec{.text = fmt::format(
                   "# Add a [[strategy]] to a copy of this file in this directory.\ntape = \"{}\"\n\n[environment]\n",
                   kCleanedTapeFile),
               .tape_path = directory / kCleanedTapeFile,
               .clock = ClockMode::kWall,
               .cluster = {.slice_messages = kImportSliceMessages}};
  for (const auto& [name, samples] :
       {std::pair("order", &outcome.delays.orders), {"report", &outcome.delays.reports}}) {
    if (!samples->empty())
      spec.text += fmt::format(
          "{0}_delay = {{ csv = \"{0}_delays.csv\", column = \"delay_ns\", time_column = \"time\" }}\n", name);
  }
  for (const ProductionSession& session : outcome.sessions)
    spec.sessions.push_back({.username = session.login.name, .version = session.login.version});
  return spec;
}

void simulate_sessions(const RunArchive& archive, const Path& cleaned_path, ImportOutcome& outcome) {
  const Path journal_directory = archive.get_journal_directory();
  claim_local_journal(journal_directory, archive.get_record().get_journal_identity());
  run_sequencer(*create_local_journal(journal_directory), {.tape_path = cleaned_path,
                                                           .slice_messages = kImportSliceMessages,
                                                           .checkpoint_slices = 0,
                                                           .thread_count = get_import_thread_count()});
  outcome.differences.resize(outcome.sessions.size());
  run_in_parallel(outcome.sessions.size(), get_import_thread_count(), [&](std::size_t index) {
    const ProductionSession& session = outcome.sessions[index];
    outcome.differences[index] =
        simulate_session(session, std::min(session.login.end_time - outcome.clock.offset, kNever - 1),
                         *create_local_journal(journal_directory));
  });
}

}  // namespace

std::string import_production(const Path& capture_path, const Path& tape_path, const Path& output_directory) {
  raise_descriptor_limit();
  const ImportDirectory directory(output_directory);
  ImportOutcome outcome{capture_path, tape_path};
  read_sessions(directory.get_work_path(), outcome);
  const Path cleaned_path = directory.get_work_path() / kCleanedTapeFile;
  outcome.cleaning = clean_tape(tape_path, outcome.sessions, cleaned_path);
  if (!outcome.cleaning.warning.empty()) outcome.warnings.push_back(outcome.cleaning.warning);
  outcome.clock = estimate_clock_offset(outcome.sessions);
  if (!outcome.clock.is_synchronized) {
    outcome.warnings.emplace_back(
        "The capture's clock disagrees with the venue's, so the least round trip is divided equally between orders and "
        "reports.");
  }
  outcome.delays = measure_delays(outcome.sessions, outcome.clock.offset);

  const Path run_path = directory.get_work_path() / "run";
  RunArchive archive =
      RunArchive::create_or_resume(run_path, RunKind::kImport, make_import_spec(outcome, directory.get_path()),
                                   std::make_shared<TapeFile>(cleaned_path), {}, false, nullptr);
  simulate_sessions(archive, cleaned_path, outcome);
  archive.confirm_tape(read_journalled_tape_hash(*create_local_journal(archive.get_journal_directory())));

  std::filesystem::rename(cleaned_path, run_path / kCleanedTapeFile);
  replace_file_durably(run_path / "order_delays.csv", format_delay_file(outcome.delays.orders));
  replace_file_durably(run_path / "report_delays.csv", format_delay_file(outcome.delays.reports));
  const std::string summary = format_import_summary(outcome, archive.get_record(), directory.get_path());
  const std::string table = format_import_table(outcome);
  replace_file_durably(run_path / "report.html", format_import_page(summary));
  replace_file_durably(run_path / kTableFile, table);
  replace_file_durably(run_path / kSummaryFile, summary);
  directory.publish_run(run_path);
  return table;
}

}  // namespace lomond
