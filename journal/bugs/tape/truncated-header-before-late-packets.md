# A capture silently lacked a truncated packet that was early, or its channel's first

Found by a tester of the fixes, a model.

- **Symptom.** Packet 4 was truncated within its MoldUDP64 header, and preceded packets 2 and 3. The tape ended after packet 3, with status 0.
  The same happened if the truncated packet was its channel's first, or if its frame ended before the UDP length.
- **Cause.** Any later packet of the channel with a higher sequence number cleared the suspicion. A channel existed only from its first
  complete packet on, and a frame without a UDP length counted as other traffic.
- **Fix.** The evidence is kept by destination, for each packet whose captured bytes fit the session's name. Only a gap at its position accounts
  for such a packet, and only if no late packet of the same channel fills it. A heartbeat counts only if it states the final end.
  A packet with a truncated body shows its sequence numbers even if it is its channel's first.
  The first version of the fix also counted an IPv6 frame of another protocol that ended with its IP header.
- **Cost.** An excerpt without a stated end gets status 2 for a truncated duplicate in its middle. Its captured payloads equal those of the incomplete capture.
- **Not fixable.** One channel loses packet 2 and has a truncated packet 4 in its position, and the other has only packets 1 and 2. With packets of equal length, that
  capture equals a complete one with a truncated packet 2. It is read as an excerpt, like one that never captured packet 4.
  `test_truncated_last_packet_at_a_gap_that_another_channel_fills_is_reported` is expected to fail.
- **Tests.** `test_truncated_header_before_reordered_packets_is_a_gap`, `test_truncated_header_is_a_gap_unless_a_later_packet_bounds_it` and
  `test_last_frame_that_is_truncated_before_its_payload_is_a_gap`.
