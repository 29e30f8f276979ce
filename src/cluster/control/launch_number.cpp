#include "cluster/control/launch_number.h"

#include "base/codec.h"

namespace lomond {
namespace {
constexpr std::uint32_t kLaunchFormatVersion = 1;
constexpr std::string_view kLaunchFile = "launch.bin";
}  // namespace

AssignmentNumber read_last_assignment(const Path& run_directory) {
  const Path path = run_directory / kLaunchFile;
  if (!std::filesystem::exists(path)) return 0;
  const std::string content = read_file(path);
  Decoder decoder(to_bytes(content));
  if (const auto version = decoder.read<std::uint32_t>(); version != kLaunchFormatVersion)
    throw Error("{} has format version {}; expected {}", path.string(), version, kLaunchFormatVersion);
  return decoder.read_last<AssignmentNumber>();
}

void write_last_assignment(const Path& run_directory, AssignmentNumber assignment) {
  replace_file_durably(run_directory / kLaunchFile, to_text(encode_value(kLaunchFormatVersion, assignment)));
}

}  // namespace lomond
