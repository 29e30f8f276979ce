#include "roles/gateway/serve/client_gateway.h"

#include "cluster/agent/credentials.h"
#include "roles/node/feed_network.h"
#include "roles/node/feed_retention.h"

namespace lomond {
namespace {

constexpr std::ptrdiff_t kMaxAwaitedLoginCount = 1024;

}  // namespace

ClientGateway::ClientGateway(EventLoop& loop, NodeContext& context, EngineRouter& router, const TapeClock& clock,
                             CoordinatorClient& window)
    : context_(context),
      window_(window),
      store_(context.get_directory().open_journal()),
      journal_(loop),
      input_monitor_(loop, clock, context.get_spec().venue),
      services_{loop, context.get_launch(), router, clock, journal_, input_monitor_},
      login_throttle_(list_usernames(context.get_spec())),
      poll_timer_(loop, [this] { poll_sessions(); }) {
  const RunSpec& spec = context.get_spec();
  for (std::size_t index = 0; index < spec.sessions.size(); ++index) {
    if (get_client_gateway(spec, index) != context.get_node().role_index) continue;
    accounts_.try_emplace(index, services_, *store_, spec.sessions[index].username);
  }
  poll_timer_.schedule_periodic(kPollInterval);
}

void ClientGateway::accept_connection(FileDescriptor socket) {
  const auto is_awaiting_login = [](const auto& connection) { return connection->is_awaiting_login(); };
  if (std::ranges::count_if(connections_, is_awaiting_login) >= kMaxAwaitedLoginCount) {
    (*std::ranges::find_if(connections_, is_awaiting_login))->close_connection("too many connections without a login");
  }
  if (connections_.empty()) input_monitor_.set_active(true);
  const auto position = connections_.emplace(connections_.end());
  const auto remove_connection = [this, position] {
    connections_.erase(position);
    if (connections_.empty()) input_monitor_.set_active(false);
  };
  position->emplace(
      services_.loop, std::move(socket), get_run_tag(context_.get_record().run_id), login_throttle_,
      ClientConnection::Handlers{std::bind_front(&ClientGateway::find_account, this),
                                 std::bind_front(&ClientGateway::close_connections, this), remove_connection});
}

ClientAccount* ClientGateway::find_account(const soupbintcp::LoginRequest& login) {
  const auto index = authenticate_client(context_.get_launch(), login.username, login.password);
  return index && accounts_.contains(*index) ? &accounts_.at(*index) : nullptr;
}

void ClientGateway::close_connections(const ClientAccount& account) {
  for (auto& connection : connections_) {
    if (connection->get_account() == &account) connection->close_connection("the user logged in on another connection");
  }
}

void ClientGateway::poll_sessions() {
  const auto first_slice = services_.router.get_catalog().find_slice(context_.get_spec().wall.start_time);
  if (!first_slice) return;
  // Until the clock advances, the throttle's bucket would not refill.
  if (services_.clock.get_time() > services_.clock.origin && !listener_) {
    for (auto& [index, account] : accounts_) account.start_session(*first_slice);
    listener_.emplace(services_.loop, NodeContext::take_socket(Service::kInternal),
                      std::bind_front(&ClientGateway::accept_connection, this));
    context_.set_ready();
  }

  Timestamp time = std::max(services_.clock.get_time(), context_.get_spec().wall.start_time);
  SliceIndex checkpoint_slice = kNoSlice;
  for (const auto& [index, account] : accounts_) {
    if (account.get_commit_point().is_ended) continue;
    time = std::min(time, account.get_session().get_time() + services_.clock.to_tape_duration(kMaxSessionLag));
    checkpoint_slice = std::min(checkpoint_slice, account.get_commit_point().checkpoint_slice);
  }
  SliceDemand demand = compute_demand(time);
  demand.low = std::max(*first_slice, std::min(demand.low, checkpoint_slice));
  window_.send_report({.demand = demand, .is_ready = true});
  report_status(time, checkpoint_slice == kNoSlice);
}

// Returns the slices that the feed needs at `time`. Engines keep earlier ones by FeedRetention.
SliceDemand ClientGateway::compute_demand(Timestamp time) const {
  const Catalog& catalog = services_.router.get_catalog();
  const ClusterShape& shape = context_.get_spec().cluster;
  const auto find_slice = [&](Duration offset) {
    return catalog.find_slice(time + services_.clock.to_tape_duration(offset)).value_or(catalog.get_slice_count() - 1);
  };
  const SliceIndex current = find_slice(0);
  return {current,
          std::min(find_slice(4 * kPollInterval), current + get_max_history_slices(shape)) + shape.window_slices};
}

void ClientGateway::report_status(Timestamp time, bool has_ended) {
  const Catalog& catalog = services_.router.get_catalog();
  const Timestamp origin = services_.clock.origin;
  const Timestamp end_time = catalog.get_info(catalog.get_slice_count() - 1).end_time;
  const bool has_day_ended = std::ranges::all_of(accounts_, [](const auto& entry) {
    return entry.second.get_commit_point().has_day_ended || entry.second.get_commit_point().is_ended;
  });
  if (has_day_ended && listener_ && catalog.is_complete() && time >= end_time) time_since_end_ += kPollInterval;
  // The end of the tape is unknown until the sequencer reaches it, and progress must not decrease.
  const bool is_measurable = listener_ && catalog.is_complete();
  const double progress =
      static_cast<double>(time - origin) / static_cast<double>(std::max<Duration>(1, end_time - origin));
  context_.update_status([&](NodeStatus& status) {
    status.tape_time = std::min(time, end_time);
    status.progress = is_measurable ? std::clamp(progress, status.progress, 1.0) : 0;
    status.is_done =
        has_ended && time_since_end_ >= kLingerTime && window_.get_window().is_final &&
        std::ranges::none_of(connections_, [](const auto& connection) { return connection->is_delivering(); });
  });
}

}  // namespace lomond
