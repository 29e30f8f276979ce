#include "journal/protocol/message_codec.h"

namespace lomond::journal {

void send_message(Channel* channel, const Request& request) {
  if (channel != nullptr) channel->send_message(request);
}

void send_message(Channel* channel, const Reply& reply) {
  if (channel != nullptr) channel->send_message(reply);
}

Request decode_request(ByteSpan frame) { return decode_value<Request>(frame); }

Reply decode_reply(ByteSpan frame) { return decode_value<Reply>(frame); }

}  // namespace lomond::journal
