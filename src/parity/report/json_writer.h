// Writes compact JSON without building a tree.
#pragma once

#include <optional>

#include "parity/source/cell.h"

namespace lomond {

// An empty `key` writes an array element or the top-level value.
class JsonWriter {
 public:
  explicit JsonWriter(std::string& output) : output_(output) {}

  void write_value(std::string_view key, const Cell& value) {
    write_key(key);
    append_json_cell(output_, value);
  }

  // Writes a value that is already JSON.
  void write_json(std::string_view key, std::string_view value) {
    write_key(key);
    output_ += value;
  }

  void write_count(std::string_view key, std::optional<std::int64_t> count) {
    write_value(key, count ? Cell(*count) : Cell());
  }

  void write_dollars(std::string_view key, std::optional<Money> amount) {
    write_value(key, amount ? Cell(Dollars{*amount}) : Cell());
  }

  void write_object(std::string_view key, const auto& write_members) { write_nested(key, '{', write_members, '}'); }

  void write_array(std::string_view key, const auto& elements, const auto& write_element) {
    write_nested(key, '[', [&] { std::ranges::for_each(elements, write_element); }, ']');
  }

  // Writes an array with one object per element.
  void write_objects(std::string_view key, const auto& elements, const auto& write_members) {
    write_array(key, elements, [&](const auto& element) { this->write_object({}, [&] { write_members(element); }); });
  }

 private:
  void write_key(std::string_view key) {
    if (is_comma_needed_) output_ += ',';
    is_comma_needed_ = true;
    if (key.empty()) return;
    append_json_cell(output_, key);
    output_ += ':';
  }

  void write_nested(std::string_view key, char opening, const auto& write_content, char closing) {
    write_key(key);
    output_ += opening;
    is_comma_needed_ = false;
    write_content();
    output_ += closing;
    is_comma_needed_ = true;
  }

  std::string& output_;
  bool is_comma_needed_ = false;
};

}  // namespace lomond
