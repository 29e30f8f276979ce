// Carries the journal's messages over channels.
#pragma once

#include "io/network/channel.h"
#include "journal/protocol/messages.h"

namespace lomond::journal {

// Both drop the message if `channel` is nullptr.
void send_message(Channel* channel, const Request& request);
void send_message(Channel* channel, const Reply& reply);

// The records in the result point into `frame`.
Request decode_request(ByteSpan frame);
Reply decode_reply(ByteSpan frame);

}  // namespace lomond::journal
