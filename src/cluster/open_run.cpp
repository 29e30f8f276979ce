#include "cluster/open_run.h"

#include <fcntl.h>
#include <sys/file.h>

#include <list>
#include <thread>

#include "cluster/deployment.h"
#include "cluster/remote_machine.h"
#include "cluster/run_status.h"
#include "journal/replicated_store.h"

namespace lomond {
namespace {

// The replicas of a run on other machines: those of its launcher while it runs, and otherwise ones started here.
class RemoteJournal {
 public:
  explicit RemoteJournal(const RunArchive& archive)
      : key_(derive_run_key(load_cluster_file(archive.get_record().cluster_file).secret, archive.get_record().run_id)),
        endpoints_(3 * std::size_t{archive.get_spec().cluster.journal_groups}) {
    if (read_run_status(archive.get_directory()).state == "running") {
      running_directory_ = archive.get_directory();
      return;
    }
    // A replica's directory serves one launcher at a time, so readers take turns.
    lock_ = open_file(archive.get_builds_directory(), O_RDONLY | O_DIRECTORY);
    flock(lock_.get(), LOCK_EX);
    deployment_.emplace(loop_, archive, Deployment::Scope::kJournalOnly, [](const MachineEvent&) {});
    while (!deployment_->is_bound()) serve_deployment();
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      const std::stop_callback wake_loop(stop_token, [this] { loop_.post_callback([] {}); });
      try {
        while (!stop_token.stop_requested()) serve_deployment();
      } catch (const Error& error) {
        // The reading threads wait for replicas that will not return. 3 is the exit status for "incomplete".
        fmt::print(stderr, "lomond: {}\n", error.what());
        std::_Exit(3);
      }
      deployment_->stop_nodes();
    });
  }

  std::unique_ptr<JournalStore> open_store() {
    std::vector<std::array<EndpointResolver, 3>> groups(endpoints_.size() / 3);
    for (std::size_t index = 0; index < endpoints_.size(); ++index) {
      groups[index / 3][index % 3] = [this, index] { return resolve_replica(index); };
    }
    return connect_journal(std::move(groups), key_);
  }

 private:
  // A launcher can move a replica at any time.
  Endpoint resolve_replica(std::size_t index) const {
    return running_directory_ ? read_run_status(*running_directory_).nodes.at(index).endpoint
                              : endpoints_[index].load();
  }

  void serve_deployment() {
    loop_.run_once();
    deployment_->check_health();
    for (NodeIndex index = 0; index < endpoints_.size(); ++index)
      endpoints_[index] = deployment_->get_address(index)[0];
  }

  SecretKey key_;
  std::vector<std::atomic<Endpoint>> endpoints_;
  std::optional<Path> running_directory_;
  FileDescriptor lock_;
  EventLoop loop_;
  std::optional<Deployment> deployment_;
  std::jthread thread_;
};

void delete_remote_data(const RunRecord& record) {
  const ClusterFile cluster = load_cluster_file(record.cluster_file);
  const AgentRequest request = DeleteRun{record.run_id};
  EventLoop loop;
  std::set<std::string> pending_names;
  std::string failure;
  std::list<RemoteMachine> machines;
  for (const MachineSpec& spec : cluster.machines) {
    pending_names.insert(spec.name);
    const auto fail = [&](const std::string& reason) { failure = fmt::format("machine {}: {}", spec.name, reason); };
    machines.emplace_back(loop, spec, cluster.secret, request, record.spec.cluster.failure_timeout,
                          RemoteMachine::Handlers{[] {}, [&](const MachineEvent&) { pending_names.erase(spec.name); },
                                                  fail, [fail] { fail("it does not answer"); }});
  }
  while (!pending_names.empty() && failure.empty()) loop.run_once();
  if (!failure.empty()) throw Error("cannot delete the run's journal on {}", failure);
}

}  // namespace

RunArchive open_run(const Path& directory) {
  RunArchive archive(directory);
  if (!archive.get_record().cluster_file.empty()) {
    archive.set_store_opener([journal = std::make_shared<RemoteJournal>(archive)] { return journal->open_store(); });
  }
  return archive;
}

bool delete_run(const Path& directory) {
  const FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) return false;
  const RunArchive archive(directory);
  if (!archive.get_record().cluster_file.empty()) delete_remote_data(archive.get_record());
  std::filesystem::remove_all(directory);
  return true;
}

}  // namespace lomond
