# Protocol choice

## Problem

The `live` path needs protocols that existing clients and decoders already speak. Parity adds two requirements that a
trading feed handler does not have: recovery must return every missed event, not only the current book, and the bytes
must not depend on packet boundaries or on the number of engines.

## Options

The comparison rests on the venues' specifications; only the Nasdaq family was built.

| Feed | Sequence numbers | Retransmission | Snapshot | Obstacle |
|---|---|---|---|---|
| **Nasdaq ITCH 5.0, MoldUDP64** | Per message, 64 bits | UDP request, one unicast packet in reply | GLIMPSE, TCP, on demand | No error reply and no flow control |
| CME MDP 3.0 | Per packet, 32 bits | TCP, at most 2,000 packets, a last resort | Multicast loop | Packet boundaries would have to be reproduced after a crash |
| Cboe PITCH | Per message, 32 bits, per unit | TCP request, multicast reply; 100 messages a request, 320 requests/s | TCP, one image a second | Tapes need translation |
| NYSE Pillar | Per message, 32 bits, per channel | TCP request, multicast reply; 10,000 requests a day | Multicast, per symbol | Each symbol joins at a different position |
| Eurex EOBI | Per packet and per product; reset on restart | None described | Multicast cycle | Missed events are lost, and a restart changes the numbers |
| Aeron | Stream position | NAK with random delay and suppression | None | A transport only; no exchange client speaks it |

## Decision

ITCH over MoldUDP64, GLIMPSE, and OUCH 4.2 over SoupBinTCP.

- Real sample days are ITCH, and a BinaryFILE record has the same framing as a MoldUDP64 message block. The same bytes
  go from tape to journal to packet without translation.
- Numbering messages lets a restarted engine choose different packet boundaries.
- The 16-bit tracking number is adjacent to the 48-bit timestamp. With the ordinal stored there, one 64-bit load and a
  rotation give a message's position in the total order, and standard decoders still accept it.
- Wireshark dissects MoldUDP64, SoupBinTCP and OUCH 4.2, which provides an independent check.

## What the choice costs

At 2 M messages/s, 47 messages per packet and independent 0.1% loss, one receiver sees 43 gaps/s. With 300 receivers
that is 12,800 requests/s, and 26% of packets are lost by at least one. With one message per packet, a single receiver
sees 2,000 gaps/s, six times Cboe's limit. Unicast replies suit independent loss. Under correlated loss, the multicast
replies of Cboe and NYSE and Aeron's NAK suppression send one copy where MoldUDP64 sends one per receiver.

| Gap in the protocols | Consequence |
|---|---|
| A refused re-request gets no reply | A receiver needs timeouts and TCP replay to tell a slow source from a lost range |
| GLIMPSE names the first message to apply; CME, Cboe, NYSE and Eurex name the last one included | The codec calls it `next_sequence` to prevent an off-by-one error |
| A cancel that arrives after the fill gets no reply | Acknowledgement cannot rely on reports; inbound message numbers travel in debug packets |
| OUCH 4.2 has no throttle reject code | One of the existing reasons must serve. Cboe and NYSE reject orders and still process cancels, which is the behaviour to copy |
| OUCH 4.2 tokens are unordered text; OUCH 5.0 has increasing integers | Internal tokens are numbers, and `ouch::TokenMap` translates per session |
| nassau pads login fields on the left, and Nasdaq's Python client on the right | The parser trims both ends |

Minimum quantity, cross type, intermarket sweep and retail designation are unsupported. Dropping such a field would
execute an order that the client did not send, and closing the connection would give no reason. A field for each would
enlarge every journalled order. The decoder instead stores `0x80 | reject reason` in `display`, where no valid value has
the high bit, so the rejection is journalled and replayed like any other. `firm` and `capacity` do not affect matching;
reports return them as blank and `P`.
