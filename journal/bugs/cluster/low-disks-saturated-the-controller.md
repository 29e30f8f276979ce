# Low disks saturated the controller of 500 machines

From about 125 s into a full night on 500 machines, the controller's process used a whole core. Its round trips had a median of 15 to 170 ms, and it excluded machines as slow that were not.

Those machines' disks had less than a tenth free. So each plan searched all machines for a better disk for each of about 600 replicas, copied the topology for each search, and found none. A stack and the samples of the
running controller showed that. The simulation of 1,000 machines has no low disks, and messages cost it no time.

A plan now finds the largest free size once, and searches only for a replica that could gain. No decision changes, so the existing tests of filling disks cover it. The gain was not measured on a cluster.

A controller now also subtracts twice the mean lateness of its own timers from each round trip. The next full night, on 250 machines, excluded none for its round trip, and kept its first controller.
