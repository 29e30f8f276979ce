#include "adapters/session/remote_venue.h"

#include <gtest/gtest.h>
#include <poll.h>

namespace lomond {
namespace {

// Returns whether the venue takes the reply of a server that answers the login with login_reply.
bool accepts_server(ByteSpan login_reply) {
  const FileDescriptor listener = listen_tcp({});
  RemoteVenue venue([&] { return get_local_endpoint(listener.get()); }, {"user", "secret"}, "RUN");
  const VenueCheckpoint checkpoint{};
  const ExchangeRequest request{.checkpoint = &checkpoint};
  venue.start_exchange(request);
  pollfd event{.fd = listener.get(), .events = POLLIN};
  poll(&event, 1, -1);
  const FileDescriptor server(accept(listener.get(), nullptr, nullptr));
  Bytes output(login_reply.begin(), login_reply.end());
  append_reply_end(output, {}, digest_reply(digest_orders({}), {}));
  write_all(server.get(), output);
  return venue.exchange_orders(request) != nullptr;
}

TEST(RemoteVenueTest, ReconnectsUnlessItsOwnRunsGatewayAcceptsTheLogin) {
  for (const std::string session : {"RUN", "RUN001"}) {
    Bytes acceptance;
    soupbintcp::append_login_accepted(acceptance, {session, 1});
    EXPECT_EQ(accepts_server(acceptance), session == "RUN");
  }
  Bytes rejection;
  soupbintcp::append_login_rejected(rejection, soupbintcp::kNotAuthorized);
  EXPECT_FALSE(accepts_server(rejection));
  EXPECT_FALSE(accepts_server(SecretKey{}));  // A channel starts with a nonce.
}

}  // namespace
}  // namespace lomond
