#include "base/text/csv.h"

#include <algorithm>
#include <cctype>
#include <optional>

#include "base/error.h"
#include "base/text/suggestion.h"
#include "base/text/text.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxLeadingRowCount = 100;  // The rows that are searched for the delimiter and the header.

// Returns the candidate that occurs on the most lines. The comma loses ties, since it can be a decimal mark.
char detect_delimiter(std::string_view text) {
  char delimiter = ',';
  std::size_t max_line_count = 0;
  for (const char candidate : {'\t', ';', '|', ','}) {
    std::size_t line_count = 0;
    for (std::size_t index = 0, offset = 0; index < kMaxLeadingRowCount && offset < text.size(); ++index) {
      const std::string_view line = text.substr(offset, text.find('\n', offset) - offset);
      line_count += !line.starts_with('#') && line.find(candidate) != line.npos;
      offset += line.size() + 1;
    }
    if (line_count > max_line_count) {
      max_line_count = line_count;
      delimiter = candidate;
    }
  }
  return delimiter;
}

}  // namespace

CsvReader::CsvReader(std::string_view content)
    : text_(decode_text_file(content) + '\n'), delimiter_(detect_delimiter(text_)) {}

bool CsvReader::read_row() {
  fields_.clear();
  while (fields_.empty()) {
    if (offset_ == text_.size()) return false;
    read_fields();
  }
  if (columns_.empty()) return true;
  // Empty fields count, because a decimal comma shifts values into the optional columns at the end of a row.
  if (field_count_ > header_field_count_) {
    throw InputError(
        "the row has {} fields but the header has {}; remove the extra '{}', or quote the value that contains it",
        field_count_, header_field_count_, delimiter_);
  }
  if (fields_.size() > columns_.size()) {
    throw InputError("field {} is {}, but the header names only {} columns", fields_.size(), quote_text(fields_.back()),
                     columns_.size());
  }
  return true;
}

void CsvReader::read_header(std::string_view column) {
  std::vector<std::string> widest_row;
  for (std::size_t index = 0; index < kMaxLeadingRowCount && read_row(); ++index) {
    std::vector<std::string> names;
    for (const std::string& field : fields_) names.push_back(normalize_column_name(field));
    if (std::ranges::count(names, normalize_column_name(column)) == 0) {
      if (names.size() > widest_row.size()) widest_row = names;
      continue;
    }
    for (const std::string& name : names) {
      if (!name.empty() && std::ranges::count(names, name) > 1) {
        throw InputError("the header has more than one column {}", quote_text(name));
      }
    }
    columns_ = std::move(names);
    header_field_count_ = field_count_;
    return;
  }
  line_number_ = 1;
  throw InputError("found no header row with the column {}{}", quote_text(column), suggest_name(column, widest_row));
}

std::string_view CsvReader::get_field(std::string_view column) const {
  const auto index = static_cast<std::size_t>(std::ranges::find(columns_, column) - columns_.begin());
  return index < fields_.size() ? std::string_view(fields_[index]) : "";
}

void CsvReader::read_fields() {
  line_number_ = next_line_number_++;
  if (text_.compare(offset_, 2, "# ") == 0) offset_ = text_.find('\n', offset_);
  do {
    if (fields_.size() == kMaxColumnCount) throw InputError("the row has more than {} fields", kMaxColumnCount);
    fields_.emplace_back(trim_whitespace(read_field()));
  } while (text_[offset_++] == delimiter_);
  field_count_ = fields_.size();
  while (!fields_.empty() && fields_.back().empty()) fields_.pop_back();
}

// Stops at the delimiter or newline after the field. The text always ends with a newline.
std::string CsvReader::read_field() {
  std::string field;
  while (text_[offset_] == ' ') ++offset_;
  while (text_[offset_] == '"') {
    const std::size_t end = text_.find('"', offset_ + 1);
    if (end == text_.npos) throw InputError("a quoted field has no closing quote");
    field.append(text_, offset_ + 1, end - offset_ - 1);
    offset_ = end + 1;
    if (text_[offset_] == '"') field += '"';
  }
  next_line_number_ += std::ranges::count(field, '\n');
  while (text_[offset_] != delimiter_ && text_[offset_] != '\n') field += text_[offset_++];
  return field;
}

void read_csv(std::string_view content, std::string_view file_name, const std::function<void(CsvReader&)>& read_rows) {
  std::optional<CsvReader> reader;
  try {
    read_rows(reader.emplace(content));
  } catch (const InputError& error) {
    throw InputError("{}:{}: {}", file_name, reader ? reader->get_line_number() : 1, error.what());
  }
}

std::string normalize_column_name(std::string_view name) {
  std::string result;
  const auto is_word_character = [](unsigned char character) { return std::isalnum(character) || character >= 0x80; };
  unsigned char previous = 0;
  for (const unsigned char character : name) {
    const bool starts_word = !is_word_character(previous) || (std::islower(previous) && std::isupper(character));
    previous = character;
    if (!is_word_character(character)) continue;
    if (starts_word && !result.empty()) result += '_';
    result += static_cast<char>(character);
  }
  return to_lowercase(result);
}

}  // namespace lomond
