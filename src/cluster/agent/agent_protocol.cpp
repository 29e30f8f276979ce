#include "base/hash.h"
#include "cluster/agent/agent.h"

namespace lomond {
namespace {

std::vector<ArchivedFile> read_archived_files(const Path& directory) {
  std::vector<ArchivedFile> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    files.push_back({entry.path().filename(), read_file(entry.path())});
  }
  return files;
}

}  // namespace

JoinLaunch make_join_request(const LaunchPlan& plan, MachineIndex machine, const Path& run_directory) {
  return {plan, machine, read_archived_files(run_directory / "builds"),
          read_archived_files(run_directory / kInputsDirectoryName)};
}

void send_agent_request(Channel& channel, const AgentRequest& request) {
  channel.send_message(get_program_hash(), request);
}

void send_agent_reply(Channel& channel, const AgentReply& reply) { channel.send_message(reply); }

AgentRequest decode_agent_request(ByteSpan frame) {
  Decoder decoder(frame);
  if (decoder.read<std::uint64_t>() != get_program_hash()) throw Error("{}", kDifferentBuildRefusal);
  return decoder.read<AgentRequest>();
}

AgentReply decode_agent_reply(ByteSpan frame) { return decode_value<AgentReply>(frame); }

}  // namespace lomond
