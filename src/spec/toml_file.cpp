// The only translation unit that includes toml++, which is slow to compile.
#define TOML_ENABLE_FORMATTERS 0
#define TOML_MAX_NESTED_VALUES 16
// toml++ 3.3 asserts on some malformed input that it goes on to reject, and with NDEBUG assumes the condition.
#define TOML_ASSERT(expression) static_cast<void>(0)
#undef NDEBUG
#include <toml++/toml.h>

#include <sstream>

#include "base/text.h"
#include "spec/toml_value.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxFileSize = 4 << 20;
constexpr std::size_t kMaxLineCount = 100'000;
constexpr std::ptrdiff_t kMaxDotsPerLine = 1'000;  // toml++ recurses over a dotted key without a limit.

std::vector<std::string_view> split_lines(std::string_view text, const std::string& file_name) {
  std::vector<std::string_view> lines;
  for (std::size_t offset = 0; offset < text.size(); offset += lines.back().size() + 1) {
    lines.push_back(text.substr(offset, text.find('\n', offset) - offset));
    if (lines.size() > kMaxLineCount) throw InputError("{} exceeds the limit of {} lines", file_name, kMaxLineCount);
    if (std::ranges::count(lines.back(), '.') > kMaxDotsPerLine) {
      throw InputError("{}:{}: the line exceeds the limit of {} dots; split it", file_name, lines.size(),
                       kMaxDotsPerLine);
    }
  }
  return lines;
}

std::string_view suggest_syntax_fix(std::string_view line, std::string_view description) {
  const auto contains = [](std::string_view text, std::string_view part) { return text.find(part) != text.npos; };
  if (contains(description, "utf-8")) return "; save the file as UTF-8";
  if (contains(description, "redefine")) return "; define a key once, and start each entry of a list with [[name]]";
  if (contains(line, "\u201C") || contains(line, "\u2018")) return "; use straight quotes";
  if (contains(line, "\\")) return "; write paths with forward slashes";
  if (contains(line, "=") && !contains(line, "\"")) return "; put text and durations in quotes";
  return "";
}

}  // namespace

struct TomlConverter {
  using SharedString = std::shared_ptr<const std::string>;

  SharedString file_path;

  TomlValue convert_node(const toml::node& node, const SharedString& key, int depth) const {
    TomlValue value;
    value.file_path_ = file_path;
    value.key_ = key;
    value.line_number_ = std::max(1U, node.source().begin.line);
    if (depth > TOML_MAX_NESTED_VALUES) throw value.make_error("nesting exceeds {} levels", TOML_MAX_NESTED_VALUES);
    node.visit([&]<typename Node>(const Node& typed_node) {
      if constexpr (toml::is_table<Node>) {
        value.kind_ = TomlValue::Kind::kTable;
        for (const auto& [child_key, child] : typed_node) {
          value.children_.push_back(convert_node(child, std::make_shared<std::string>(child_key.str()), depth + 1));
        }
      } else if constexpr (toml::is_array<Node>) {
        value.kind_ = TomlValue::Kind::kArray;
        value.children_.reserve(typed_node.size());
        for (const toml::node& child : typed_node) value.children_.push_back(convert_node(child, key, depth + 1));
      } else if constexpr (toml::is_chronological<Node>) {
        value.scalar_ = (std::ostringstream() << *typed_node).str();
      } else {
        value.scalar_ = *typed_node;
      }
    });
    return value;
  }
};

TomlValue TomlValue::load_file(const Path& path) {
  std::string text = read_input_file(path, kMaxFileSize);
  try {
    text = decode_text_file(text) + '\n';
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
  const std::vector<std::string_view> lines = split_lines(text, path.string());
  try {
    const TomlConverter converter{std::make_shared<std::string>(path.string())};
    return converter.convert_node(toml::parse(text), std::make_shared<std::string>(), 0);
  } catch (const toml::parse_error& error) {
    const auto line_number = std::clamp<std::size_t>(error.source().begin.line, 1, lines.size());
    const std::string_view line = trim_whitespace(lines[line_number - 1]);
    throw InputError("{}:{}: invalid TOML in {}: {}{}", path.string(), line_number, quote_text(line),
                     error.description(), suggest_syntax_fix(line, error.description()));
  }
}

}  // namespace lomond
