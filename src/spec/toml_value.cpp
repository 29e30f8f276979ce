#include "spec/toml_value.h"

#include "base/text/suggestion.h"
#include "base/text/text.h"
#include "base/text/units.h"

namespace lomond {

std::string TomlValue::get_location() const { return fmt::format("{}:{}", *file_path_, line_number_); }

InputError TomlValue::make_type_error(std::string_view expected) const {
  std::string actual = is_table() ? "a table" : "an array";
  if (const auto* text = std::get_if<std::string>(&scalar_)) {
    actual = "the string " + quote_text(*text);
  } else if (const auto* number = std::get_if<double>(&scalar_)) {
    actual = fmt::format("{:#}", *number);
  } else if (kind_ == Kind::kScalar) {
    actual = std::visit([](const auto& value) { return fmt::format("{}", value); }, scalar_);
  }
  return make_error("'{}' must be {}, not {}", get_key(), expected, actual);
}

bool TomlValue::is_known_key(std::string_view key) const {
  return are_all_keys_known_ || std::ranges::count(known_keys_, key) > 0;
}

const TomlValue* TomlValue::find_value(std::string_view key) const {
  if (!is_table()) throw make_type_error("a table");
  if (!is_known_key(key)) known_keys_.emplace_back(key);
  const auto entry = std::ranges::find(children_, key, &TomlValue::get_key);
  return entry == children_.end() ? nullptr : &*entry;
}

const TomlValue& TomlValue::get_value(std::string_view key) const { return get_exclusive_value({std::string(key)}); }

const TomlValue& TomlValue::get_exclusive_value(const std::vector<std::string>& keys) const {
  const TomlValue* result = nullptr;
  std::string key_list;
  for (const std::string& key : keys) {
    key_list += (key_list.empty() ? "" : " or ") + quote_text(key);
    const TomlValue* entry = find_value(key);
    if (entry && result) throw entry->make_error("'{}' conflicts with '{}'; remove one", key, result->get_key());
    if (entry) result = entry;
  }
  if (result) return *result;
  for (const TomlValue& entry : children_) {
    const std::string suggestion = is_known_key(entry.get_key()) ? "" : suggest_name(entry.get_key(), keys);
    if (!suggestion.empty()) throw entry.make_error("unknown key {}{}", quote_text(entry.get_key()), suggestion);
  }
  throw make_error("{} needs the key {}", get_key().empty() ? "the file" : quote_text(get_key()), key_list);
}

std::span<const TomlValue> TomlValue::get_entries() const {
  if (!is_table()) throw make_type_error("a table");
  are_all_keys_known_ = true;
  return children_;
}

std::span<const TomlValue> TomlValue::get_elements() const {
  return is_array() ? std::span<const TomlValue>(children_) : std::span<const TomlValue>(this, 1);
}

void TomlValue::check_misplaced_key(std::string_view key, std::string_view ignored_table) const {
  for (const TomlValue& child : children_) {
    if (is_table() && !get_key().empty() && child.get_key() == key) {
      throw child.make_error(
          "'{}' is a top-level key, but here it belongs to the table '{}'; move it above the first table header", key,
          get_key());
    }
    if (child.get_key() != ignored_table) child.check_misplaced_key(key, ignored_table);
  }
}

void TomlValue::check_unknown_keys() const {
  for (const TomlValue& child : children_) {
    if (const std::string& key = child.get_key(); is_table() && !is_known_key(key)) {
      throw child.make_error("unknown key {}{}{}", quote_text(key),
                             get_key().empty() ? "" : " in " + quote_text(get_key()),
                             suggest_or_list_names(key, known_keys_));
    }
    child.check_unknown_keys();
  }
}

const TomlValue::Scalar& TomlValue::get_scalar() const {
  if (kind_ != Kind::kScalar) throw make_type_error("a string, number or boolean");
  return scalar_;
}

const std::string& TomlValue::get_string() const {
  const auto* text = std::get_if<std::string>(&scalar_);
  if (text == nullptr) throw make_type_error("a string in quotes");
  return *text;
}

bool TomlValue::get_boolean() const {
  const auto* value = std::get_if<bool>(&scalar_);
  if (value == nullptr) throw make_type_error("true or false, without quotes");
  return *value;
}

std::int64_t TomlValue::get_integer(std::int64_t minimum, std::int64_t maximum) const {
  const auto* value = std::get_if<std::int64_t>(&scalar_);
  if (value != nullptr && *value >= minimum && *value <= maximum) return *value;
  throw make_type_error(fmt::format("an integer from {} to {}", minimum, maximum));
}

double TomlValue::get_number(double minimum, double maximum) const {
  double value = std::numeric_limits<double>::quiet_NaN();
  if (const auto* integer = std::get_if<std::int64_t>(&scalar_)) value = static_cast<double>(*integer);
  if (const auto* number = std::get_if<double>(&scalar_)) value = *number;
  if (value >= minimum && value <= maximum) return value;
  throw make_type_error(fmt::format("a number from {} to {}", minimum, maximum));
}

Duration TomlValue::get_duration(Duration minimum, Duration maximum) const {
  const auto* text = std::get_if<std::string>(&scalar_);
  if (text == nullptr) throw make_type_error("a duration with a unit, such as \"25us\"");
  const Duration value = locate_errors([&] { return parse_duration(*text); });
  if (value >= minimum && value <= maximum) return value;
  throw make_error("'{}' must be from {} to {}, not {}", get_key(), format_duration(minimum), format_duration(maximum),
                   trim_whitespace(*text));
}

Timestamp TomlValue::get_time_of_day() const {
  const auto* text = std::get_if<std::string>(&scalar_);
  if (text == nullptr) throw make_type_error("a time of day, such as \"09:30:00\"");
  return locate_errors([&] { return parse_time_of_day(*text); });
}

std::size_t TomlValue::get_choice(const std::vector<std::string>& names) const {
  const std::string& text = get_string();
  const auto name = std::ranges::find(names, to_lowercase(trim_whitespace(text)));
  if (name != names.end()) return name - names.begin();
  throw make_error("unknown {} {}{}", get_key(), quote_text(text), suggest_or_list_names(text, names));
}

Path TomlValue::get_path() const {
  const Path path = std::filesystem::absolute(*file_path_).parent_path() / get_string();
  std::error_code error;
  const Path directory = std::filesystem::canonical(path.parent_path(), error);
  return error ? path : directory / path.filename();
}

Path TomlValue::get_file_path() const {
  Path path = get_path();
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) error = std::make_error_code(std::errc::is_a_directory);
  if (!error) return path;
  throw make_error("'{}': cannot read {}: {}{}", get_key(), path.string(), error.message(),
                   Path(get_string()).is_relative() ? "; the path is relative to the directory of this file" : "");
}

std::string TomlValue::get_file_content(std::size_t max_size) const {
  const Path path = get_file_path();
  return locate_errors([&] { return read_input_file(path, max_size); });
}

void TomlValue::read_number(std::string_view key, double& value, double minimum, double maximum) const {
  if (const TomlValue* entry = find_value(key)) value = entry->get_number(minimum, maximum);
}

void TomlValue::read_duration(std::string_view key, Duration& value, Duration minimum, Duration maximum) const {
  if (const TomlValue* entry = find_value(key)) value = entry->get_duration(minimum, maximum);
}

void TomlValue::read_time_of_day(std::string_view key, Timestamp& value) const {
  if (const TomlValue* entry = find_value(key)) value = entry->get_time_of_day();
}

std::string read_input_file(const Path& path, std::size_t max_size) {
  std::error_code error_code;
  const std::uintmax_t size = std::filesystem::file_size(path, error_code);
  if (error_code == std::errc::not_supported) throw InputError("{} is not a regular file", path.string());
  if (error_code) throw InputError("cannot read {}: {}", path.string(), error_code.message());
  if (size > max_size) throw InputError("{} has {} bytes; the limit is {} MiB", path.string(), size, max_size >> 20);
  try {
    return read_file(path);
  } catch (const Error& error) {
    throw InputError("{}", error.what());
  }
}

}  // namespace lomond
