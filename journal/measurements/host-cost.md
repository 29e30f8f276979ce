# What hosts cost on small machines

**The questions for separate machines:** which part of the hosts' CPU time is the feed, and which the relay and the timers? What do sections by instrument, independent hosts and
preempting workers each gain the busiest session? Namespaces share cores and have no tunnel, so they show bytes but not those times.
