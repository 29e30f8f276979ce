#include "base/text/suggestion.h"

#include <algorithm>
#include <numeric>

#include "base/text/text.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxComparedLength = 64;
constexpr std::size_t kMaxListedCount = 20;

// Counts insertions, deletions, substitutions and transpositions of adjacent characters.
std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  std::vector<std::size_t> previous_row = row;
  std::vector<std::size_t> second_previous_row = row;
  for (std::size_t i = 1; i <= left.size(); ++i) {
    second_previous_row.swap(previous_row);
    previous_row.swap(row);
    row[0] = i;
    for (std::size_t j = 1; j <= right.size(); ++j) {
      row[j] = std::min({previous_row[j] + 1, row[j - 1] + 1, previous_row[j - 1] + (left[i - 1] != right[j - 1])});
      if (i > 1 && j > 1 && left[i - 1] == right[j - 2] && left[i - 2] == right[j - 1]) {
        row[j] = std::min(row[j], second_previous_row[j - 2] + 1);
      }
    }
  }
  return row.back();
}

}  // namespace

std::string suggest_name(std::string_view name, const std::vector<std::string>& candidates) {
  const std::string left = to_lowercase(name.substr(0, kMaxComparedLength));
  std::string suggestion;
  std::size_t min_distance = kMaxComparedLength;
  for (const std::string& candidate : candidates) {
    const std::string right = to_lowercase(candidate.substr(0, kMaxComparedLength));
    const std::size_t distance = compute_edit_distance(left, right);
    const bool is_substring =
        std::min(left.size(), right.size()) >= 4 && (right.find(left) != right.npos || left.find(right) != left.npos);
    if (distance < min_distance && (is_substring || distance <= std::max<std::size_t>(1, left.size() / 3))) {
      min_distance = distance;
      suggestion = "; did you mean '" + candidate + "'?";
    }
  }
  return suggestion;
}

std::string suggest_or_list_names(std::string_view name, const std::vector<std::string>& candidates) {
  std::string text = suggest_name(name, candidates);
  if (!text.empty()) return text;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (index == kMaxListedCount) return text + ", ...";
    text += (index == 0 ? "; expected one of: " : ", ") + candidates[index];
  }
  return text;
}

}  // namespace lomond
