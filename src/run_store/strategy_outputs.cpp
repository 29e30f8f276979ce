#include "run_store/strategy_outputs.h"

#include <fcntl.h>

#include <list>
#include <set>

#include "cluster/agent/remote_machine.h"
#include "io/process.h"
#include "io/temporary_directory.h"

namespace lomond {
namespace {

struct FetchState {
  const RemoteRun& run;
  Path output_directory;
  TemporaryDirectory staging_directory{output_directory};
  std::map<std::string, std::string> failures;
  std::set<std::string> pending_names;
  std::set<OutputFile> listed_files;  // Machines can share a data directory.
  std::string write_error;
};

// Reads one machine's files, one chunk at a time.
class MachineFetch {
 public:
  MachineFetch(EventLoop& loop, const ClusterFile& cluster, const MachineSpec& spec, FetchState& state)
      : state_(state),
        name_(spec.name),
        staging_path_(state.staging_directory.get_path() / std::to_string(&spec - cluster.machines.data())),
        list_request_(ListOutputFiles{state.run.run_id}),
        machine_(loop, spec, cluster.secret, list_request_, state.run.failure_timeout,
                 {.on_connect = [] {},
                  .on_refusal = [this](const std::string& reason) { record_failure(reason); },
                  .on_loss = [this] { record_failure("it does not answer"); },
                  .on_reply = [this](const AgentReply& reply) { handle_reply(reply); }}) {
    state.pending_names.insert(name_);
  }

 private:
  void record_failure(const std::string& reason) {
    if (state_.pending_names.erase(name_) > 0) state_.failures[name_] = reason;
  }

  void handle_reply(const AgentReply& reply) try {
    if (!state_.pending_names.contains(name_)) return;
    if (const auto* files = std::get_if<std::vector<OutputFile>>(&reply)) {
      // A new connection lists the files again, and has lost the request for a chunk.
      for (const OutputFile& file : *files) {
        if (is_output_path(file.path) && state_.listed_files.insert(file).second) files_.push_back(file);
      }
    } else if (const auto* chunk = std::get_if<OutputChunk>(&reply); chunk != nullptr && !files_.empty()) {
      write_chunk(*chunk);
    } else {
      return;
    }
    if (files_.empty()) return void(state_.pending_names.erase(name_));
    machine_.send_request(ReadOutputFile{state_.run.run_id, files_.back().path, offset_});
  } catch (const std::exception& error) {
    state_.write_error = error.what();
  }

  void write_chunk(const OutputChunk& chunk) {
    const OutputFile& file = files_.back();
    write_all(open_file(staging_path_, O_WRONLY | O_CREAT | O_APPEND, (file.mode & 0777) | 0600).get(),
              to_bytes(chunk.content));
    offset_ += chunk.content.size();
    if (!chunk.is_last) return;
    std::string path = file.path;
    std::string suffix = "@" + name_;
    std::ranges::replace(suffix, '/', '_');
    path.insert(path.find('/', path.find('/') + 1), suffix);
    const Path target_path = state_.output_directory / "work" / path;
    std::filesystem::create_directories(target_path.parent_path());
    std::filesystem::rename(staging_path_, target_path);
    files_.pop_back();
    offset_ = 0;
  }

  FetchState& state_;
  std::string name_;
  Path staging_path_;
  AgentRequest list_request_;
  std::vector<OutputFile> files_;  // The last one is being read.
  std::uint64_t offset_ = 0;
  RemoteMachine machine_;
};

}  // namespace

std::map<std::string, std::string> fetch_strategy_outputs(const RemoteRun& run, const Path& output_directory) {
  raise_descriptor_limit();
  const ClusterFile cluster = load_cluster_file(run.cluster_file);
  EventLoop loop;
  FetchState state{run, output_directory};
  std::list<MachineFetch> fetches;
  for (const MachineSpec& spec : cluster.machines) {
    try {
      fetches.emplace_back(loop, cluster, spec, state);
    } catch (const Error& error) {
      state.failures[spec.name] = error.what();  // The name of a retired machine no longer resolves.
    }
  }
  while (!state.pending_names.empty() && state.write_error.empty()) loop.run_once();
  if (!state.write_error.empty()) throw Error("cannot copy the strategies' files: {}", state.write_error);
  return state.failures;
}

}  // namespace lomond
