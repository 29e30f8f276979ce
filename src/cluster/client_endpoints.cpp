#include "cluster/client_endpoints.h"

#include "base/log.h"
#include "cluster/credentials.h"
#include "cluster/feed_network.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

constexpr std::uint32_t kEndpointsFormatVersion = 1;
constexpr std::size_t kMaxPrintedSymbolCount = 20;

std::string quote_json(std::string_view text) {
  std::string json = "\"";
  for (const char character : text) {
    const bool needs_escape = character == '"' || character == '\\' || static_cast<unsigned char>(character) < ' ';
    json += needs_escape ? fmt::format("\\u{:04x}", static_cast<int>(character)) : std::string(1, character);
  }
  return json + '"';
}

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
  order_entry_endpoints_.clear();
  for (std::size_t index = 0; index < spec.sessions.size(); ++index) {
    order_entry_endpoints_.push_back(format_service(Role::kGateway, get_client_gateway(spec, index), Service::kPublic));
  }
  engines_.clear();
  for (std::uint32_t index = 0; index < spec.cluster.engines; ++index) {
    engines_.push_back({spec.cluster.is_unicast ? "" : format_endpoint(get_engine_group({plan.multicast_group}, index)),
                        format_service(Role::kEngine, index, Service::kFeed),
                        format_service(Role::kEngine, index, Service::kPublic)});
  }
  write_file();
  print_summary();
  if (thread_.joinable()) return;
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    lower_thread_priority();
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
  if (listings_.size() > previous_count && !engines_.empty()) write_file();
  return true;
}

std::string EndpointPublisher::get_feed_session(Locate locate) const {
  return get_session_name(get_run_tag(archive_.get_record().run_id), get_partition(locate));
}

std::string EndpointPublisher::format_feed_json(Locate locate) const {
  const EngineEndpoints& engine = get_engine(locate);
  return fmt::format(R"({{"locate": {}, "session": "{}", "multicast": {}, "rerequest": "{}", "glimpse": "{}"}})",
                     locate, get_feed_session(locate), engine.multicast.empty() ? "null" : quote_json(engine.multicast),
                     engine.rerequest, engine.glimpse);
}

void EndpointPublisher::write_file() const {
  const std::vector<OutsideSession>& sessions = archive_.get_spec().sessions;
  std::string json = fmt::format("{{\"version\": {},\n \"order_entry\": {{", kEndpointsFormatVersion);
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    json += index == 0 ? "\n  " : ",\n  ";
    json += fmt::format(R"("{}": {{"endpoint": "{}", "session": "{}", "password_file": {}}})", sessions[index].username,
                        order_entry_endpoints_[index], get_run_tag(archive_.get_record().run_id),
                        quote_json(get_password_path(archive_, sessions[index]).string()));
  }
  json += fmt::format("}},\n \"market_wide\": {},\n \"symbols\": {{", format_feed_json(0));
  for (const Listing& listing : listings_) {
    json += &listing == listings_.data() ? "\n  " : ",\n  ";
    json += fmt::format("{}: {}", quote_json(listing.symbol.get_text()), format_feed_json(listing.locate));
  }
  replace_file(path_, json + "}}\n");
}

void EndpointPublisher::print_summary() const {
  constexpr std::string_view kUserRow = "  {:<10}{:<12}{:<23}{}\n";
  constexpr std::string_view kFeedRow = "  {:<10}{:<12}{:<23}{:<23}{}\n";
  const std::vector<OutsideSession>& sessions = archive_.get_spec().sessions;
  fmt::print("Order entry: OUCH 4.2 over SoupBinTCP\n");
  fmt::print(kUserRow, "USER", "SESSION", "ENDPOINT", "PASSWORD FILE");
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    fmt::print(kUserRow, sessions[index].username, get_run_tag(archive_.get_record().run_id),
               order_entry_endpoints_[index], get_password_path(archive_, sessions[index]).string());
  }
  const auto print_feed = [&](std::string_view name, Locate locate) {
    const auto& [multicast, rerequest, glimpse] = get_engine(locate);
    fmt::print(kFeedRow, name, get_feed_session(locate), multicast.empty() ? "none" : multicast, rerequest, glimpse);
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
