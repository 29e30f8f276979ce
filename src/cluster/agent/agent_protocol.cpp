#include <map>

#include "base/compression.h"
#include "base/hash.h"
#include "cluster/agent/platform.h"
#include "strategy_package/build_archive.h"

namespace lomond {
namespace {

// Reads files into parts, of which it keeps each distinct one once. TransferSize has checked their total.
class FilePacker {
 public:
  explicit FilePacker(std::vector<std::string>& parts) : parts_(parts) {}

  std::vector<ArchivedFile> read_directory(const Path& directory) {
    std::vector<ArchivedFile> files;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      const Path& path = entry.path();
      const std::string content = read_file(path);
      files.push_back({path.filename()});
      for (const std::string_view part : split_build(content, path))
        files.back().part_indices.push_back(add_part(part));
    }
    return files;
  }

 private:
  std::uint32_t add_part(std::string_view part) {
    const auto [entry, is_new] = indices_.try_emplace(hash_bytes(to_bytes(part)), parts_.size());
    if (!is_new && parts_[entry->second] == part) return entry->second;
    parts_.emplace_back(part);
    return parts_.size() - 1;
  }

  std::vector<std::string>& parts_;
  std::map<std::uint64_t, std::uint32_t> indices_;  // By hash.
};

}  // namespace

JoinLaunch make_join_request(const LaunchPlan& plan, MachineIndex machine, const Path& run_directory) {
  JoinLaunch request{plan, machine};
  FilePacker packer(request.file_parts);
  request.builds = packer.read_directory(run_directory / "builds");
  request.inputs = packer.read_directory(run_directory / kInputsDirectoryName);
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
