# A night's multicast feed across 110 namespaces

**The question:** does a night with the multicast feed, loss and kills give the right results when 100 machines receive it? The virtual machines that have run nights carry no multicast.

`bench/namespace_night.py --workers 100 --journals 0 --multicast-engines 10 --scale 0.004 --seed 7901 --hashes --setting 'cluster.failure_timeout="30s"'`, one run at 8074df69. That is the reference mix of 300 strategies on 3.2 M messages,
with 0.1% loss, an MTU of 1,500 bytes, and an engine, a replica and a host killed. The 40 engines ran in 10 namespaces, and a bridge without IGMP snooping flooded their datagrams to all others. All 111 namespaces shared 10 cores of a loaded
machine, so the 202 s mean nothing, and the controller excluded 7 of them as slow.

| | |
|---|---|
| Verdicts | All 600 as expected |
| Exports | The hash of a run on one machine, `25ed52ef2d1b7ab4` |
| Datagrams sent; received by hosts; dropped by injected loss | 183,633; 4,717,146; 4,713 |
| Gap requests; TCP replays among them | 1,973; 204 |
| Snapshots served; node restarts; sessions moved by force; handed over | 89; 16; 12; 34 |

The TTL was 0. Linux drops such a datagram only if a socket of the sending namespace has joined its group, so the engines have namespaces of their own.

The run showed that each multicast host still followed the manifests in the journal. It now takes them from its machine's publisher.

**Not shown:** a switch, IGMP snooping, a receive buffer that overflows at line rate, or the night's full size.
