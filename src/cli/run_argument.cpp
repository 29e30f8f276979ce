#include "cli/run_argument.h"

#include "base/text/suggestion.h"
#include "parity/report/html_report.h"
#include "parity/stored_run/bundle.h"
#include "run_store/open_run.h"

namespace lomond {
namespace {

// A page knows its own location, but not whether its run was moved with it. Its commands therefore name the page.
Path resolve_report(const Path& location) {
  return location.extension() == ".html" && std::filesystem::is_regular_file(location) ? find_run_of_report(location)
                                                                                       : location;
}

}  // namespace

std::shared_ptr<const RunReader> open_run_or_bundle(const Path& location) {
  const Path path = resolve_report(location);
  if (std::filesystem::is_regular_file(path)) return open_bundle(path);
  return std::make_shared<RunReader>(open_run(path));
}

PathArgument open_path_argument(const std::string& text, const std::shared_ptr<const RunReader>& known_run) {
  const std::size_t separator = text.rfind(':');
  if (separator == std::string::npos)
    throw InputError("'{0}' names no path; write {0}:sim, {0}:live or {0}:replay", text);
  const Path location = resolve_report(text.substr(0, separator));
  std::error_code ignored;
  const bool is_known = known_run && std::filesystem::equivalent(location, known_run->get_location().path, ignored);
  PathArgument argument{is_known ? known_run : open_run_or_bundle(location), text.substr(separator + 1)};
  const std::vector<std::string>& paths = argument.run->get_contents().paths;
  if (std::ranges::count(paths, argument.path) == 0) {
    throw InputError("{} has no path '{}'{}", location.string(), argument.path,
                     suggest_or_list_names(argument.path, paths));
  }
  return argument;
}

std::string get_strategy_name(const Arguments& arguments, const RunReader& run) {
  const std::string& pattern = arguments.get_text("--strategy");
  const std::vector<std::string> names = select_strategy_names(run.get_base_names(), pattern);
  if (names.size() == 1) return names[0];
  throw InputError("--strategy '{}' selects {} strategies; name one, such as '{}'", pattern, names.size(), names[0]);
}

}  // namespace lomond
