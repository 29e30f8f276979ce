#include <CLI/CLI.hpp>
#include <charconv>
#include <csignal>

#include "base/allocator.h"
#include "base/diagnostic.h"
#include "base/error.h"
#include "cli/command.h"
#include "io/huge_code_pages.h"

#include "base/experiment.h"
namespace lomond {
namespace {

std::map<std::string, Command>& get_commands() {
  static std::map<std::string, Command> commands;
  return commands;
}

// Returns the parser of the command `name`, and creates its group ("tape" of "tape info") on first use.
CLI::App* add_parser(CLI::App& root, const std::string& name, std::map<std::string, CLI::App*>& groups) {
  const std::size_t separator = name.find(' ');
  if (separator == std::string::npos) return root.add_subcommand(name);
  const std::string group_name = name.substr(0, separator);
  CLI::App*& group = groups[group_name];
  if (group == nullptr) group = root.add_subcommand(group_name, "Subcommands:")->require_subcommand(1);
  group->description(group->get_description() + name.substr(separator));
  return group->add_subcommand(name.substr(separator + 1));
}

void describe_command(CLI::App& parser, const Command& command) {
  parser.description(command.description)->footer("Example:\n  " + command.example);
  if (command.description.empty()) parser.group("");
  for (const auto& [name, kind, value_name, description] : command.options) {
    if (kind == OptionKind::kFlag) {
      parser.add_flag(name, description);
      continue;
    }
    CLI::Option* option = parser.add_option(name, description)->type_name(value_name);
    option->required(kind == OptionKind::kRequired || kind == OptionKind::kList);
    if (kind == OptionKind::kList) option->expected(1, -1)->allow_extra_args();
    if (kind == OptionKind::kRepeated) option->take_all();
  }
}

ExitStatus run_command_line(int argument_count, char** argument_values) {
  CLI::App root("Exchange simulator and parity harness", "lomond");
  root.set_version_flag("--version", "lomond " LOMOND_VERSION);
  root.footer("Exit status: 0 success, 1 divergence, 2 invalid usage or input, 3 incomplete.");
  root.require_subcommand(0, 1);
  std::map<std::string, CLI::App*> groups;
  std::map<std::string, CLI::App*> parsers;
  for (const auto& [name, command] : get_commands()) {
    describe_command(*(parsers[name] = add_parser(root, name, groups)), command);
  }
  try {
    root.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return root.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kInvalidInput;
  }
  for (const auto& [name, command] : get_commands()) {
    if (!parsers[name]->parsed()) continue;
    Arguments arguments;
    for (const auto& option : command.options) {
      arguments.values[option.name] = parsers[name]->get_option(option.name)->results();
    }
    return command.run(arguments);
  }
  print_diagnostic("{}", root.help());
  return ExitStatus::kInvalidInput;
}

void flush_standard_output() {
  check_system_call(std::fflush(stdout), "cannot write to standard output");
  if (std::ferror(stdout) != 0) throw Error("cannot write to standard output");
}

}  // namespace

CommandRegistration::CommandRegistration(Command command) {
  Command& entry = get_commands()[command.name];
  entry = std::move(command);
}

std::optional<std::uint64_t> Arguments::get_integer(const std::string& name, std::uint64_t minimum,
                                                    std::uint64_t maximum) const {
  if (!has_option(name)) return std::nullopt;
  std::string digits = get_text(name);
  std::erase(digits, '_');
  std::uint64_t value = 0;
  const auto [end, status] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (status != std::errc() || end != digits.data() + digits.size() || value < minimum || value > maximum) {
    throw InputError("{} must be an integer from {} to {}, not '{}'", name, minimum, maximum, get_text(name));
  }
  return value;
}

}  // namespace lomond

int main(int argument_count, char** argument_values) {
  lomond::get_trace();
  lomond::limit_allocator_arenas();
  lomond::map_code_with_huge_pages();
  // If the parent ignores SIGCHLD, the kernel would discard the exit status of each child.
  std::signal(SIGCHLD, SIG_DFL);
  // A write beyond `ulimit -f` then fails like one to a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  try {
    const lomond::ExitStatus status = lomond::run_command_line(argument_count, argument_values);
    lomond::flush_standard_output();
    return static_cast<int>(status);
  } catch (const std::exception& error) {
    lomond::print_diagnostic("lomond: {}\n", error.what());
    const bool is_input_error = dynamic_cast<const lomond::InputError*>(&error) != nullptr;
    return static_cast<int>(is_input_error ? lomond::ExitStatus::kInvalidInput : lomond::ExitStatus::kIncomplete);
  }
}
