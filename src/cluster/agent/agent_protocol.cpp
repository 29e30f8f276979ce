#include "base/compression.h"
#include "base/hash.h"
#include "cluster/agent/platform.h"

namespace lomond {
namespace {

std::vector<ArchivedFile> read_archived_files(const Path& directory) {
  std::vector<ArchivedFile> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    files.push_back({entry.path().filename(), read_file(entry.path())});
  }
  return files;
}

// The files and the plan must fit one frame.
void check_archived_size(const JoinLaunch& request, const Path& run_directory) {
  constexpr std::size_t kMaxSize = kMaxFrameSize - (16 << 20);
  std::size_t total_size = 0;
  std::pair<std::size_t, Path> largest_file;
  const auto add_files = [&](const std::vector<ArchivedFile>& files, const Path& directory) {
    for (const ArchivedFile& file : files) {
      total_size += file.content.size();
      largest_file = std::max(largest_file, std::pair(file.content.size(), directory / file.name));
    }
  };
  add_files(request.builds, run_directory / "builds");
  add_files(request.inputs, run_directory / kInputsDirectoryName);
  if (total_size <= kMaxSize) return;
  throw InputError(
      "the strategies' builds and input files have {} MiB, and a cluster accepts {} MiB; the largest is {}. Install "
      "large data files on every machine, away from the code, and open them by absolute paths",
      total_size >> 20, kMaxSize >> 20, largest_file.second.string());
}

}  // namespace

JoinLaunch make_join_request(const LaunchPlan& plan, MachineIndex machine, const Path& run_directory) {
  JoinLaunch request{plan, machine, read_archived_files(run_directory / "builds"),
                     read_archived_files(run_directory / kInputsDirectoryName)};
  check_archived_size(request, run_directory);
  return request;
}

Bytes encode_agent_request(const AgentRequest& request) { return encode_value(get_program_hash(), request); }

Bytes encode_agent_reply(const AgentReply& reply) { return encode_value(reply); }

CompressedRequest compress_request(const AgentRequest& request) {
  CompressedRequest compressed;
  compress_bytes(encode_value(request), 1, compressed.data);
  return compressed;
}

AgentRequest decode_agent_request(ByteSpan frame) {
  Decoder decoder(frame);
  if (decoder.read<std::uint64_t>() != get_program_hash()) throw Error("{}", kDifferentBuildRefusal);
  auto outer_request = decoder.read<AgentRequest>();
  const auto* compressed = std::get_if<CompressedRequest>(&outer_request);
  if (compressed == nullptr) return outer_request;
  Bytes encoding;
  decompress_bytes(compressed->data, kMaxFrameSize, encoding);
  auto request = decode_value<AgentRequest>(encoding);
  if (auto* join = std::get_if<JoinLaunch>(&request)) join->machine = compressed->receiver;
  return request;
}

AgentReply decode_agent_reply(ByteSpan frame) { return decode_value<AgentReply>(frame); }

RelayRouter make_relay_router(EventLoop& loop, const SecretKey& secret, const ControlSettings& settings,
                              Duration timeout, std::vector<double> loads) {
  return {loop,
          get_platform().get_transport(),
          secret,
          {settings, timeout, encode_agent_request(OpenRelay{settings.relay_batch_delay}), std::move(loads)}};
}

}  // namespace lomond
