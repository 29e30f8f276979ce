// Declares subcommands without including the command-line library, which is slow to compile.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace lomond {

enum class ExitStatus : std::uint8_t { kSuccess = 0, kDivergence = 1, kInvalidInput = 2, kIncomplete = 3 };

// kRepeated takes one value each time that it is named, and kList all that follow it.
enum class OptionKind : std::uint8_t { kRequired, kOptional, kRepeated, kList, kFlag };

struct CommandOption {
  std::string name;  // "--output" for an option, "SPEC" for a positional argument.
  OptionKind kind = OptionKind::kOptional;
  std::string value_name;  // Shown in the help, such as "DIR".
  std::string description;
};

// The values given on the command line, by CommandOption::name.
struct Arguments {
  std::map<std::string, std::vector<std::string>> values;

  bool has_option(const std::string& name) const { return !values.at(name).empty(); }
  const std::string& get_text(const std::string& name) const { return values.at(name).at(0); }
  // Throws InputError unless the value is an integer in [minimum, maximum].
  std::optional<std::uint64_t> get_integer(const std::string& name, std::uint64_t minimum = 0,
                                           std::uint64_t maximum = UINT64_MAX) const;
};

struct Command {
  std::string name;         // Such as "run" or "tape info".
  std::string description;  // Empty for an internal command, which the help omits.
  std::string example;
  std::vector<CommandOption> options;
  // An InputError gives kInvalidInput and any other exception kIncomplete.
  std::function<ExitStatus(const Arguments&)> run;
};

// A namespace-scope instance adds a subcommand to the program.
struct CommandRegistration {
  explicit CommandRegistration(Command command);
};

}  // namespace lomond
