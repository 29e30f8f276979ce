#include "journal/message_codec.h"

#include <chrono>

namespace lomond::journal {

void send_message(Channel* channel, const Request& request) {
  if (channel != nullptr) channel->send_message(request);
}

void send_message(Channel* channel, const Reply& reply) {
  if (channel != nullptr) channel->send_message(reply);
}

Request decode_request(ByteSpan frame) { return decode_value<Request>(frame); }

Reply decode_reply(ByteSpan frame) { return decode_value<Reply>(frame); }

std::uint64_t get_wall_clock_time() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace lomond::journal
