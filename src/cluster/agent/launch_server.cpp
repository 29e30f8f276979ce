#include "cluster/agent/launch_server.h"

#include "base/log.h"

namespace lomond {

LaunchServer::LaunchServer(EventLoop& loop, const SecretKey& secret, std::string name, Endpoint endpoint,
                           Path data_directory, Extension extension)
    : loop_(loop),
      secret_(secret),
      name_(std::move(name)),
      first_node_endpoint_{endpoint.address, static_cast<std::uint16_t>(endpoint.port + 2)},
      data_directory_(std::move(data_directory)),
      extension_(std::move(extension)),
      listener_(get_platform().get_transport().accept_connections(loop, endpoint, secret,
                                                                  {std::bind_front(&LaunchServer::handle_frame, this),
                                                                   [this](ChannelId id) {
                                                                     relays_.erase(id);
                                                                     watchers_.erase(id);
                                                                     extension_.on_close(id);
                                                                   }})),
      expiry_timer_(loop, [this] { check_launches(); }) {
  expiry_timer_.schedule_periodic(kSecond);
}

void LaunchServer::begin_leaving() {
  is_leaving_ = true;
  for (auto& [run_id, launch] : launches_) launch.get_member().begin_leaving();
}

bool LaunchServer::has_left() const {
  return is_leaving_ &&
         std::ranges::all_of(launches_, [](const auto& entry) { return entry.second.get_member().may_exit(); });
}

void LaunchServer::forget_run(std::uint64_t run_id) {
  JoinedLaunch* launch = find_launch(run_id);
  if (launch == nullptr) return;
  if (launch->is_running()) throw Error("the run is still running; repeat its command, and interrupt that");
  close_launch(run_id, launch->get_plan().number);
  launches_.erase(run_id);
}

void LaunchServer::handle_frame(ChannelId id, ByteSpan frame) {
  try {
    if (const auto relay = relays_.find(id); relay != relays_.end()) return relay->second.handle_command(frame);
    const AgentRequest request = decode_agent_request(frame);
    if (!extension_.on_request(id, request)) handle_request(id, request);
  } catch (const std::exception& error) {
    log_error("refused a request: {}", error.what());
    send_reply(id, error.what());
  }
}

void LaunchServer::handle_request(ChannelId id, const AgentRequest& request) {
  std::visit(
      Overloaded{
          [&](const Heartbeat&) { handle_heartbeat(id); }, [&](const JoinLaunch& join) { join_launch(join); },
          [&](const FetchPlacement& query) { send_placement(id, query); },
          [&](const WatchRun& watch) { watch_run(id, watch); },
          [&](const LaunchCommand& command) { get_watched_launch(id).get_member().handle_command(command); },
          [&](const SetTapeHash& tape) { get_watched_launch(id).get_plan().cluster.record.tape_hash = tape.hash; },
          [&](const CloseLaunch& launch) { close_launch(watchers_.at(id).run_id, launch.number); },
          [&](const PeerRequest& peer_request) { handle_peer_request(id, peer_request); },
          [&](const ListLaunches&) { send_reply(id, list_launches()); },
          [&](const FetchLaunch& query) {
            JoinedLaunch& launch = launches_.at(query.run_id);
            send_reply(id, LaunchState{launch.get_plan(), launch.get_member().get_peer().get_configuration()});
          },
          [&](const OpenRelay& relay) {
            relays_.try_emplace(id, loop_, get_platform().get_transport(), secret_, relay.batch_delay,
                                [this, id](ByteSpan reply) { listener_->send_frame(id, reply); });
          },
          [&](const auto&) { throw Error("unexpected request of type {}", request.index()); }},
      request);
}

void LaunchServer::handle_heartbeat(ChannelId id) {
  send_reply(id, Heartbeat{core_count_, sum_placed_work(std::nullopt).planned_load,
                           watchers_.contains(id) ? 0 : get_platform().measure_probe_time()});
  if (!watchers_.contains(id)) return;
  watchers_.at(id).heartbeat_time = get_monotonic_time();
  if (JoinedLaunch* launch = find_launch(watchers_.at(id).run_id)) launch->send_progress_if_nearly_due();
}

void LaunchServer::join_launch(const JoinLaunch& request) {
  const std::uint64_t run_id = request.plan.cluster.record.run_id;
  const std::unique_ptr<RunStorage> storage = open_storage(run_id);
  if (const std::string& name = request.plan.setup.machines.at(request.machine).name; name != name_)
    throw Error("its address leads to `lomond node --name {}`; expected {}", name_, name);
  if (is_leaving_) throw Error("it has got SIGTERM");
  if (request.plan.number <= get_last_closed_launch(run_id) || request.plan.number < storage->read_joined_launch())
    throw Error("launch {} of the run has ended", request.plan.number);
  if (JoinedLaunch* launch = find_launch(run_id);
      launch != nullptr && launch->get_plan().number == request.plan.number) {
    if (launch->get_plan().launcher_id == request.plan.launcher_id) return;
    throw Error("{}", kOtherLauncherRefusal);
  }
  closed_launches_[run_id] = request.plan.number - 1;
  launches_.erase(run_id);
  storage->store_join_request(request);
  log_info("joining launch {} of run {:016x}", request.plan.number, run_id);
  launches_.try_emplace(run_id,
                        AgentContext{loop_, secret_, *listener_, watchers_, first_node_endpoint_,
                                     [this, run_id] { return sum_placed_work(run_id); }},
                        request.plan, request.machine, get_run_directory(run_id));
}

void LaunchServer::send_placement(ChannelId id, const FetchPlacement& request) {
  StoredLaunch stored = open_storage(request.run_id)->read_launch(request);
  JoinedLaunch* launch = find_launch(request.run_id);
  const LaunchNumber joined_number =
      launch != nullptr ? launch->get_plan().number : get_last_closed_launch(request.run_id);
  stored.is_number_stored = stored.last_number >= joined_number;
  stored.last_number = std::max(stored.last_number, joined_number);
  stored.last_closed_number = get_last_closed_launch(request.run_id);
  send_reply(id, stored);
}

void LaunchServer::watch_run(ChannelId id, const WatchRun& watch) {
  const FetchPlacement& request = watch.query;
  JoinedLaunch* launch = find_launch(request.run_id);
  if (watch.attached_directory) {
    open_storage(request.run_id)
        ->store_attachment(*watch.attached_directory,
                           launch != nullptr ? std::optional(launch->get_plan().launcher_directory) : std::nullopt);
  }
  watchers_[id] = {request.run_id, get_monotonic_time()};
  send_placement(id, request);
  if (launch != nullptr) launch->send_progress();
}

void LaunchServer::close_launch(std::uint64_t run_id, LaunchNumber max_number) {
  JoinedLaunch* launch = find_launch(run_id);
  if (launch == nullptr || launch->get_plan().number > max_number) return;
  closed_launches_[run_id] = launch->get_plan().number;
  launch->close_launch();
}

void LaunchServer::handle_peer_request(ChannelId id, const PeerRequest& request) {
  JoinedLaunch* launch = find_launch(request.run_id);
  if (launch != nullptr && launch->get_plan().number == request.launch)
    return launch->get_transport().handle_request(id, request);
  send_reply(id, LaunchAbsent{request.launch <= get_last_closed_launch(request.run_id)});
}

PlacedWork LaunchServer::sum_placed_work(std::optional<std::uint64_t> omitted_run_id) const {
  PlacedWork work;
  for (const auto& [run_id, launch] : launches_) {
    if (run_id != omitted_run_id) launch.get_member().add_placed_work(work);
  }
  return work;
}

std::vector<LaunchSummary> LaunchServer::list_launches() const {
  std::vector<LaunchSummary> summaries;
  for (const auto& [run_id, launch] : launches_) {
    if (LaunchSummary summary = launch.get_summary(); summary.number > get_last_closed_launch(run_id))
      summaries.push_back(std::move(summary));
  }
  return summaries;
}

void LaunchServer::check_launches() {
  std::erase_if(launches_, [](const auto& entry) { return entry.second.has_expired(); });
  if (!extension_.has_tasks()) return;
  for (auto& [run_id, launch] : launches_) launch.get_member().note_uncounted_work();
}

}  // namespace lomond
