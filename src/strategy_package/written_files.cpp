#include "strategy_package/written_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

constexpr std::string_view kWrittenPathsFile = "written-paths";

std::string encode_written_content(const std::optional<FileFingerprint>& content) {
  return content ? encode_file_fingerprint(*content) : std::string(FileFingerprint::kEncodedSize, '-');
}

// Returns the record's offset, or nullopt if the disk is full or the cache has been deleted.
std::optional<off_t> append_written_file(const Path& unpacked_directory, const Path& path,
                                         const std::optional<FileFingerprint>& content) {
  try {
    const FileDescriptor list = open_file(unpacked_directory / kWrittenPathsFile, O_WRONLY | O_CREAT | O_APPEND);
    const std::string record = encode_written_content(content) + path.native() + '\0';
    write_all(list.get(), to_bytes(record));
    return lseek(list.get(), 0, SEEK_CUR) - std::ssize(record);
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

// Returns false if the record is not at `offset`, as after the list was deleted.
bool replace_written_content(const Path& unpacked_directory, off_t offset, const Path& path,
                             const std::optional<FileFingerprint>& content) {
  const FileDescriptor list(open((unpacked_directory / kWrittenPathsFile).c_str(), O_RDWR | O_CLOEXEC));
  const std::string text = encode_written_content(content);
  std::string stored_path(path.native().size() + 1, '?');
  return pread(list.get(), stored_path.data(), stored_path.size(), offset + std::ssize(text)) > 0 &&
         stored_path == path.native() + '\0' && pwrite(list.get(), text.data(), text.size(), offset) > 0;
}

auto list_written_contents(const WrittenFiles& files, const Path& path) {
  const auto [begin, end] = files.equal_range(path);
  std::vector<std::optional<FileFingerprint>> contents;
  for (auto file = begin; file != end; ++file) contents.push_back(file->second);
  return contents;
}

}  // namespace

WrittenFiles read_written_files(const Path& unpacked_directory) {
  WrittenFiles files;
  std::ifstream list(unpacked_directory / kWrittenPathsFile);
  for (std::string record; std::getline(list, record, '\0').good();) {
    const std::size_t path_offset = std::min(record.find('/'), record.size());
    files.emplace(record.substr(path_offset), decode_file_fingerprint(record.substr(0, path_offset)));
  }
  return files;
}

void record_written_file(const Path& unpacked_directory, const Path& path) {
  std::error_code ignored;
  std::filesystem::create_directory(unpacked_directory, ignored);
  append_written_file(unpacked_directory, path, read_file_fingerprint(path));
}

bool has_written_content(const WrittenFiles& files, const Path& path) {
  if (!files.contains(path)) return false;
  const FileFingerprint current = read_file_fingerprint(path);
  return std::ranges::any_of(list_written_contents(files, path),
                             [&](const auto& content) { return !content || content->matches(current); });
}

bool has_foreign_change(const WrittenFiles& files, const Path& path, const FileFingerprint& start_content) {
  const auto is_unchanged = [&](const auto& content) { return content && content->matches(start_content); };
  return std::ranges::all_of(list_written_contents(files, path), is_unchanged) && has_path(path) &&
         !read_file_fingerprint(path).matches(start_content);
}

void WriteRecorder::add_path(const Path& path, bool is_input) {
  const auto [file, is_new] = files_.try_emplace(path);
  file->second.is_input |= is_input;
  if (!is_new) return;
  paths_by_name_.emplace(path, path);
  std::error_code error;
  if (const Path name = std::filesystem::weakly_canonical(path, error); !error && name != path)
    paths_by_name_.emplace(name, path);
}

ChangeScope WriteRecorder::begin_change(const Path& path) {
  forget_inherited_records();
  ChangeScope scope = ChangeScope::kNone;
  for (auto [name, end] = paths_by_name_.equal_range(path); name != end; ++name) {
    WrittenFile& file = files_.at(name->second);
    if (file.change_count++ == 0) store_record(name->second, file, std::nullopt);
    scope = std::max(scope, file.is_input ? ChangeScope::kCall : ChangeScope::kDescriptor);
  }
  return scope;
}

void WriteRecorder::end_change(const Path& path, bool is_closing) {
  forget_inherited_records();
  for (auto [name, end] = paths_by_name_.equal_range(path); name != end; ++name) {
    WrittenFile& file = files_.at(name->second);
    file.change_count = std::max(file.change_count - 1, 0);  // It may have begun under the file's earlier name.
    if (file.change_count == 0) store_record(name->second, file, take_fingerprint(name->second, is_closing));
  }
}

void WriteRecorder::end_all_changes() {
  forget_inherited_records();
  for (auto& [path, file] : files_) {
    if (std::exchange(file.change_count, 0) > 0) store_record(path, file, take_fingerprint(path, true));
  }
}

// A forked child has its own records.
void WriteRecorder::forget_inherited_records() {
  if (const pid_t pid = getpid(); std::exchange(pid_, pid) == pid) return;
  for (auto& [path, file] : files_) file = {.is_input = file.is_input};
}

// Reading a file releases the strategy's POSIX locks on it, which only closing it would do anyway.
FileFingerprint WriteRecorder::take_fingerprint(const Path& path, bool is_closing) {
  const FileFingerprint content =
      read_file_fingerprint(path, is_closing ? std::min(remaining_read_size_, kMaxFingerprintedSize) : 0);
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return content;
  if (content.content_hash != 0) {
    remaining_read_size_ -= std::min<std::size_t>(remaining_read_size_, status.st_size);
    closed_inode_ = status.st_ino;
    closed_path_ = path;
    return closed_content_ = content;
  }
  const bool is_renamed = status.st_ino == closed_inode_ && path != closed_path_ && content.matches(closed_content_);
  return is_renamed ? closed_content_ : content;
}

void WriteRecorder::store_record(const Path& path, WrittenFile& file,
                                 const std::optional<FileFingerprint>& content) const {
  if (!file.offset || !replace_written_content(unpacked_directory_, *file.offset, path, content))
    file.offset = append_written_file(unpacked_directory_, path, content);
}

}  // namespace lomond
