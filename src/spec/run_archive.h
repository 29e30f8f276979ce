// A run's output directory: what was run, its strategy builds, its journal and its physical annotations.
#pragma once

#include <functional>

#include "journal/store.h"
#include "spec/run_record.h"

namespace lomond {

class TapeFile;

// Identifies this build of lomond, which contains the venue and the bundled strategies.
std::uint64_t get_program_hash();
// Spares a short-lived child the reading of the executable. Call it with the parent's hash, before starting threads.
void inherit_program_hash(std::uint64_t hash);

// Returns what makes the results of two runs differ, apart from the tape, or an empty string.
std::string find_run_difference(const RunRecord& stored, const RunRecord& requested);

// A physical event, such as a gap or a restart. It is never the cause of a difference.
struct Annotation {
  Timestamp time = 0;  // Approximate tape time.
  std::string text;

  // Returns the node or machine NAME if the text is "NAME restarted", "NAME failed", "NAME failed: REASON" or an
  // injected fault that causes no restart, and otherwise an empty string.
  std::string get_failed_node() const;
};

class RunArchive {
 public:
  using StoreOpener = std::function<std::unique_ptr<JournalStore>()>;

  // Throws InputError unless `directory` holds a run.
  explicit RunArchive(const Path& directory);
  // Creates the directory, or opens it if it holds a run with the same results. Otherwise throws InputError.
  // A run that is resumed with `allow_different_build` keeps the program_hash of the build that created it. A run for
  // which is_finished returns true must have the same limits too, and none of its files changes.
  static RunArchive create_or_resume(const Path& directory, RunKind kind, const RunSpec& spec,
                                     const std::shared_ptr<const TapeFile>& tape, const Path& cluster_file,
                                     bool allow_different_build, bool (*is_finished)(const Path& directory));

  // After create_or_resume: whether the directory held the run already.
  bool is_resumed() const { return is_resumed_; }
  // Waits until run.bin has the tape's hash. Throws InputError unless the sequencer has journalled the same hash for
  // the bytes that it read, and Error if it has journalled none. Any thread may call it.
  void confirm_journalled_tape(std::optional<std::uint64_t> journalled_hash) const;
  // As confirm_journalled_tape, and throws InputError too if the file has changed since create_or_resume.
  void confirm_tape(std::optional<std::uint64_t> journalled_hash);
  // After create_or_resume. poll_tape_hash returns nullopt while the tape is being hashed.
  std::uint64_t get_tape_size() const;
  std::optional<std::uint64_t> poll_tape_hash() const;

  const Path& get_directory() const { return directory_; }
  Path get_builds_directory() const { return directory_ / "builds"; }
  Path get_journal_directory() const { return directory_ / "journal"; }
  const RunRecord& get_record() const { return record_; }
  const RunSpec& get_spec() const { return record_.spec; }

  // True for a run on a cluster, until `lomond collect` has copied its journal.
  bool is_journal_remote() const;
  // Returns a store for reading. Any thread may call it.
  std::unique_ptr<JournalStore> open_store() const { return open_store_(); }
  // For a journal that is on other machines.
  void set_store_opener(StoreOpener opener) { open_store_ = std::move(opener); }

  void append_annotation(const Annotation& annotation) const;
  // In time order.
  std::vector<Annotation> read_annotations() const;

 private:
  class TapeHasher;

  Path directory_;
  RunRecord record_;
  StoreOpener open_store_;
  std::shared_ptr<FileDescriptor> lock_;
  std::shared_ptr<const TapeFile> tape_;
  std::shared_ptr<TapeHasher> tape_hasher_;  // It writes run.bin, so it ends before lock_.
  bool is_resumed_ = false;
};

}  // namespace lomond
