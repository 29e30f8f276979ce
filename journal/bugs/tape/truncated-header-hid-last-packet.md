# A capture silently lacked a last packet with a truncated header

Found by a tester of the fixes, a model.

- **Symptom.** Channel A lost packet 2, which channel B had. A's packet 3 was truncated within its MoldUDP64 header. The tape ended
  after packet 2, with status 0. A late packet 2 on A, or a retransmission, had the same effect.
- **Cause.** A packet without a sequence number counted as its channel's next one.
- **Fix.** It counts as a message after the end of all channels, until something bounds it: a later packet of its channel that leaves room for it,
  a later heartbeat that states the final end, or the end of the session or of the day's messages. A retransmission repeats
  known messages, so it still counts as its channel's next one.
- **Rejected.** Comparing lengths: ITCH messages have few lengths, and in the case above both packets had the same.
- **Cost.** An excerpt whose truncated last packet is in fact a copy now gets status 2. Its captured payloads equal those of the incomplete capture.
- **Test.** `test_truncated_header_is_a_gap_unless_a_later_packet_bounds_it`.
