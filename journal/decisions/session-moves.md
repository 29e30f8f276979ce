# Moving sessions without stopping them

## The problem

A night is as long as its slowest session. On 131 one-core machines at scale 0.05, the median commit took 2.1 ms, and those of the sessions that finished last 3.5 to 5 ms, on machines with up to 43% steal time.
A first run knows neither its sessions' steps nor its machines' latencies. The only move was a restart from a checkpoint, which halts a nondeterministic strategy and trusts `on_load`.

**The question for separate machines:** does moving sessions by their measured load shorten the night, and how long does a handover stall a session?
