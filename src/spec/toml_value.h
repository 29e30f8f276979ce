// Typed access to a TOML file, with source locations and detection of unknown keys.
#pragma once

#include <memory>
#include <variant>

#include "base/error.h"
#include "io/file.h"
#include "lomond/types.h"

namespace lomond {

// A table, an array or a scalar. A getter throws InputError("file:line: 'key' ...") if the type or range is wrong.
class TomlValue {
 public:
  using Scalar = std::variant<bool, std::int64_t, double, std::string>;  // Dates and times become strings.

  // Returns the root table.
  static TomlValue load_file(const Path& path);

  bool is_table() const { return kind_ == Kind::kTable; }
  bool is_array() const { return kind_ == Kind::kArray; }
  // The elements of an array have the array's key.
  const std::string& get_key() const { return *key_; }
  std::string get_location() const;  // "file:line"

  // Returns nullptr if the table lacks `key`. Either way the key becomes known to check_unknown_keys.
  const TomlValue* find_value(std::string_view key) const;
  const TomlValue& get_value(std::string_view key) const;
  // Returns the only one of `keys` that the table has.
  const TomlValue& get_exclusive_value(const std::vector<std::string>& keys) const;
  // Returns all values of a table with arbitrary keys, sorted by key.
  std::span<const TomlValue> get_entries() const;
  // Returns the elements of an array. Any other value counts as an array of one element.
  std::span<const TomlValue> get_elements() const;
  // Throws if the top-level `key` is in any nested table that is not named ignored_table.
  void check_misplaced_key(std::string_view key, std::string_view ignored_table = "") const;
  // Throws if this value or any below it has a key that was never requested. Call it after reading everything.
  void check_unknown_keys() const;
  void remove_value(std::string_view key) {
    std::erase_if(children_, [&](const TomlValue& child) { return child.get_key() == key; });
  }

  const Scalar& get_scalar() const;
  const std::string& get_string() const;
  bool get_boolean() const;
  std::int64_t get_integer(std::int64_t minimum, std::int64_t maximum) const;
  double get_number(double minimum, double maximum) const;
  Duration get_duration(Duration minimum, Duration maximum) const;
  Timestamp get_time_of_day() const;
  // Returns the index of the string in `names`, which are lower case. The string may have any letter case.
  std::size_t get_choice(const std::vector<std::string>& names) const;
  // Returns an absolute path. The string is relative to the TOML file.
  Path get_path() const;
  // As get_path, but the file must exist.
  Path get_file_path() const;
  std::string get_file_content(std::size_t max_size) const;

  // Each leaves `value` unchanged if the table lacks `key`.
  template <typename Integer>
  void read_integer(std::string_view key, Integer& value, std::int64_t minimum, std::int64_t maximum) const {
    if (const TomlValue* entry = find_value(key)) value = static_cast<Integer>(entry->get_integer(minimum, maximum));
  }
  void read_number(std::string_view key, double& value, double minimum, double maximum) const;
  void read_duration(std::string_view key, Duration& value, Duration minimum, Duration maximum) const;
  void read_time_of_day(std::string_view key, Timestamp& value) const;

  // Returns an error that starts with this value's location.
  template <typename... Arguments>
  InputError make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    return InputError("{}: {}", get_location(), fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Returns function(), and adds this value's location and key to any Error that it throws.
  template <typename Function>
  auto locate_errors(Function function) const {
    try {
      return function();
    } catch (const Error& error) {
      throw make_error("'{}': {}", get_key(), error.what());
    }
  }

 private:
  friend struct TomlConverter;
  enum class Kind : std::uint8_t { kScalar, kArray, kTable };

  InputError make_type_error(std::string_view expected) const;
  bool is_known_key(std::string_view key) const;

  Kind kind_ = Kind::kScalar;
  mutable bool are_all_keys_known_ = false;
  std::uint32_t line_number_ = 1;
  std::shared_ptr<const std::string> file_path_;
  std::shared_ptr<const std::string> key_;
  Scalar scalar_;
  std::vector<TomlValue> children_;
  mutable std::vector<std::string> known_keys_;
};

// Throws InputError unless `path` is a readable regular file of at most max_size bytes.
std::string read_input_file(const Path& path, std::size_t max_size);

}  // namespace lomond
