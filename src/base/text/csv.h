// Reads CSV files as spreadsheets and people write them.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace lomond {

// Accepts the encodings of decode_text_file and RFC 4180 quoting. The delimiter is a comma, semicolon, tab or vertical
// bar. Errors are InputErrors, to which read_csv adds the location.
class CsvReader {
 public:
  static constexpr std::size_t kMaxColumnCount = 1'000;

  explicit CsvReader(std::string_view content);

  // Advances to the next row that is neither empty nor a "# " comment. Returns false at the end of the file.
  bool read_row();
  // Skips title rows up to the first row that has `column`, and makes that row the header.
  void read_header(std::string_view column);

  // The header's names, normalized.
  const std::vector<std::string>& get_columns() const { return columns_; }
  // The current row, trimmed and without trailing empty fields. It is empty at the end of the file.
  const std::vector<std::string>& get_fields() const { return fields_; }
  // Returns "" if the header or the current row lacks the column with this normalized name.
  std::string_view get_field(std::string_view column) const;
  // The line on which the current row starts.
  std::size_t get_line_number() const { return line_number_; }

 private:
  void read_fields();
  std::string read_field();

  std::string text_;
  char delimiter_;
  std::size_t offset_ = 0;
  std::size_t line_number_ = 1;
  std::size_t next_line_number_ = 1;
  std::size_t field_count_ = 0;  // Both counts include trailing empty fields.
  std::size_t header_field_count_ = 0;
  std::vector<std::string> columns_;
  std::vector<std::string> fields_;
};

// Calls `read_rows` with a reader of `content`, and prefixes any InputError with "file_name:line: ".
void read_csv(std::string_view content, std::string_view file_name, const std::function<void(CsvReader&)>& read_rows);

// Converts to snake case: "Latency (us)" gives "latency_us", and "timeInForce" gives "time_in_force".
std::string normalize_column_name(std::string_view name);

}  // namespace lomond
