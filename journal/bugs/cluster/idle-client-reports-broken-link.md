# A client whose loop is idle reports a broken link

In a full night on 131 machines without faults, the progress line named one link as the bottleneck for over 7 minutes while it carried traffic, and a machine was excluded for broken links.

After one failed attempt, a `ChannelClient` reported a wait for its peer until an attempt succeeded. Journal clients run their loops only while they need them, so no further attempt had to follow, and after 1.5 s
the agent took the wait for refused connections. The last waits of a process that had exited stayed in the ledger too.

The wait now names the peer only while the client's loop runs, and an exit clears a node's waits. `RefusedClientBlamesItsPeerOnlyWhileItRetries` covers the first. The cause is inferred from the code: that night's node logs were not kept.
