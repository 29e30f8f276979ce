#include "strategy_package/directory_index.h"

#include <fmt/core.h>

#include <charconv>
#include <deque>

#include "base/hash.h"

namespace lomond {
namespace {

// The seed of a path's hash.
enum class IndexFact : std::uint8_t { kEntry, kListedDirectory, kEmptyDirectory };

constexpr std::size_t kIndexHashDigitCount = 16;

std::uint64_t hash_index_fact(const Path& path, IndexFact fact) {
  return hash_bytes(to_bytes(path.native()), static_cast<std::uint64_t>(fact));
}

}  // namespace

void DirectoryIndex::add_trees(const std::vector<Path>& directories, std::size_t max_entry_count) {
  std::size_t remaining_count = max_entry_count;
  for (std::deque<Path> queue(directories.begin(), directories.end()); !queue.empty(); queue.pop_front()) {
    // A huge directory must leave some entries for the others.
    const std::size_t max_count = (remaining_count + 1) / 2;
    if (max_count == 0) return;
    std::vector<std::filesystem::directory_entry> entries;
    std::error_code error;
    std::filesystem::directory_iterator iterator(queue.front(), error);
    for (; !error && iterator != end(iterator) && entries.size() < max_count; iterator.increment(error))
      entries.push_back(*iterator);
    remaining_count -= entries.size();
    if (error || iterator != end(iterator)) continue;
    hashes_.insert(hash_index_fact(queue.front(), IndexFact::kListedDirectory));
    if (entries.empty()) hashes_.insert(hash_index_fact(queue.front(), IndexFact::kEmptyDirectory));
    for (const std::filesystem::directory_entry& entry : entries) {
      hashes_.insert(hash_index_fact(entry.path(), IndexFact::kEntry));
      if (!entry.is_symlink(error) && entry.is_directory(error)) queue.push_back(entry.path());
    }
  }
}

bool DirectoryIndex::has_directory(const Path& directory) const {
  return hashes_.contains(hash_index_fact(directory, IndexFact::kListedDirectory));
}

bool DirectoryIndex::is_empty_directory(const Path& directory) const {
  return hashes_.contains(hash_index_fact(directory, IndexFact::kEmptyDirectory));
}

bool DirectoryIndex::has_entry(const Path& path) const {
  return hashes_.contains(hash_index_fact(path, IndexFact::kEntry));
}

bool DirectoryIndex::was_absent(const Path& path) const {
  for (Path ancestor = path; ancestor.has_filename(); ancestor = ancestor.parent_path()) {
    if (has_directory(ancestor.parent_path())) return !has_entry(ancestor);
  }
  return false;
}

std::string DirectoryIndex::encode_hashes() const {
  std::string text;
  for (const std::uint64_t hash : hashes_) text += fmt::format("{:016x}", hash);
  return text;
}

std::optional<DirectoryIndex> DirectoryIndex::decode_hashes(std::string_view text) {
  if (text.size() % kIndexHashDigitCount != 0) return std::nullopt;
  DirectoryIndex index;
  for (; !text.empty(); text.remove_prefix(kIndexHashDigitCount)) {
    const char* const digits_end = text.data() + kIndexHashDigitCount;
    std::uint64_t hash = 0;
    if (std::from_chars(text.data(), digits_end, hash, 16).ptr != digits_end) return std::nullopt;
    index.hashes_.insert(index.hashes_.end(), hash);
  }
  return index;
}

}  // namespace lomond
