# The night on small machines

This continues [many-machines.md](many-machines.md).

**The question for separate machines:** with a publisher and a commit round per machine, does the news night's time fall from 36 to 132 one-core
machines, and which resource limits it then? Network namespaces show bytes and packets, but not a round trip of over 1 ms or a packet's cost in a tunnel.
