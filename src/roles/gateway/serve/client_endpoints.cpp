#include "roles/gateway/serve/client_endpoints.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cluster/agent/credentials.h"
#include "feed/moldudp64/feed_server.h"
#include "protocol/itch.h"
#include "roles/node/feed_network.h"

namespace lomond {
namespace {

constexpr std::uint32_t kEndpointsFormatVersion = 1;
constexpr std::size_t kMaxPrintedSymbolCount = 20;

}  // namespace

EndpointPublisher::EndpointPublisher(const RunArchive& archive)
    : archive_(archive), path_(archive.get_directory() / "endpoints.json"), tape_(archive.get_spec().tape_path) {
  std::filesystem::remove(path_);
  while (!has_seen_order_ && read_listings()) {
  }
}

void EndpointPublisher::publish_endpoints(const Deployment& deployment) {
  const ClusterPlan& plan = deployment.get_plan();
  const RunSpec& spec = plan.record.spec;
  const auto format_service = [&](Role role, std::uint32_t index, Service service) {
    return format_endpoint(
        deployment.get_address(get_node_index(spec.cluster, role, index))[static_cast<std::size_t>(service)]);
  };
  const std::scoped_lock lock(mutex_);
  const std::string run_tag = get_run_tag(plan.record.run_id);
  users_.clear();
  for (const OutsideSession& session : spec.sessions) {
    users_.push_back({session.username, run_tag,
                      format_service(Role::kGateway, get_client_gateway(spec, users_.size()), Service::kInternal),
                      get_password_path(archive_.get_directory(), session), session.version});
  }
  feeds_.clear();
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    const std::uint32_t engine = partition % spec.cluster.engines;
    const Endpoint group = get_session_group(get_engine_group({plan.multicast_group}, engine), partition);
    feeds_.push_back({get_session_name(run_tag, partition),
                      spec.cluster.is_unicast ? std::nullopt : std::optional(format_endpoint(group)),
                      format_service(Role::kEngine, engine, Service::kFeed),
                      format_service(Role::kEngine, engine, Service::kPublic)});
  }
  write_file();
  print_summary();
  if (thread_.joinable()) return;
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    set_thread_class(ThreadClass::kBulk);
    try {
      while (!stop_token.stop_requested() && read_listings()) {
      }
    } catch (const Error& error) {
      log_error("{} may lack symbols: {}", path_.string(), error.what());
    }
  });
}

bool EndpointPublisher::read_listings() {
  const auto block = tape_.read_block();
  if (!block) return false;
  const std::scoped_lock lock(mutex_);
  const std::size_t previous_count = listings_.size();
  for (const itch::MessageView message : itch::MessageRange(block->bytes)) {
    has_seen_order_ = has_seen_order_ || message.get_type() == itch::kAddOrder;
    if (message.get_type() == itch::kStockDirectory && listed_locates_.insert(message.get_stock_locate()).second) {
      listings_.push_back({message.get_key(), message.get_symbol(), message.get_stock_locate()});
    }
  }
  if (listings_.size() > previous_count && !feeds_.empty()) write_file();
  return true;
}

void EndpointPublisher::write_file() const {
  using Json = nlohmann::json;
  const auto describe_feed = [&](Locate locate) {
    const auto& [session, multicast, rerequest, glimpse] = feeds_[get_partition(locate)];
    return Json{{"locate", locate},
                {"session", session},
                {"multicast", multicast ? Json(*multicast) : Json()},
                {"rerequest", rerequest},
                {"glimpse", glimpse}};
  };
  Json json{{"version", kEndpointsFormatVersion}, {"market_wide", describe_feed(0)}, {"symbols", Json::object()}};
  for (const auto& [username, session, endpoint, password_file, version] : users_) {
    json["order_entry"][username] = {{"endpoint", endpoint},
                                     {"session", session},
                                     {"password_file", password_file},
                                     {"protocol", get_codec(version).protocol}};
  }
  for (const Listing& listing : listings_)
    json["symbols"].emplace(std::string(listing.symbol.get_text()), describe_feed(listing.locate));
  replace_file(path_, json.dump(1, ' ', false, Json::error_handler_t::replace) + '\n');
}

void EndpointPublisher::print_summary() const {
  constexpr std::string_view kUserRow = "  {:<10}{:<12}{:<23}{:<10}{}\n";
  constexpr std::string_view kFeedRow = "  {:<10}{:<12}{:<23}{:<23}{}\n";
  fmt::print("Order entry: OUCH over SoupBinTCP\n");
  fmt::print(kUserRow, "USER", "SESSION", "ENDPOINT", "PROTOCOL", "PASSWORD FILE");
  for (const auto& [username, session, endpoint, password_file, version] : users_)
    fmt::print(kUserRow, username, session, endpoint, get_codec(version).protocol, password_file);
  const auto print_feed = [&](std::string_view name, Locate locate) {
    const auto& [session, multicast, rerequest, glimpse] = feeds_[get_partition(locate)];
    fmt::print(kFeedRow, name, session, multicast.value_or("none"), rerequest, glimpse);
  };
  fmt::print("Feed: ITCH 5.0 over MoldUDP64\n");
  fmt::print(kFeedRow, "SYMBOL", "SESSION", "MULTICAST", "RE-REQUEST", "GLIMPSE");
  print_feed("(market)", 0);
  for (const Listing& listing : std::span(listings_).first(std::min(listings_.size(), kMaxPrintedSymbolCount))) {
    print_feed(listing.symbol.get_text(), listing.locate);
  }
  fmt::print("{} lists all {} symbols. Ctrl-C stops the venue.\n", path_.string(), listings_.size());
  std::fflush(stdout);
}

}  // namespace lomond
