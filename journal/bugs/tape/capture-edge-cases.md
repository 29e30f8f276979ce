# Captures lost packets silently, or were refused although complete

Found by the testers of the venue and of outside clients, both models.

- **Symptom.** A last packet was dropped with status 0 if it was truncated to its MoldUDP64 header, or had an IPv6 extension
  header. A duplicate was not compared after 8.4 M messages. VLAN type 0x9100, and a retransmission with only unknown message
  types, gave status 2.
- **Cause.** A re-request was recognized by its captured size. The header parsers knew too few types. The history of hashes
  assumed 32 bytes a message. A channel without a known type was never classified.
- **Fix.** The UDP length decides, and a packet that is truncated within its header counts as a gap. The parsers skip those
  headers. The history covers 256 MiB of the smallest messages. An unclassified retransmission fills a gap that nothing else does.
- **Cost.** The history takes up to 158 MiB instead of 64 MiB.
- **Test.** `tests/integration/tape/test_captures.py`.
