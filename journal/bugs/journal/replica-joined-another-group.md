# A replica took a replica of another group for its peer

**Found by** the testers of the journal and of the cluster, both models.

**Symptom.** A restarted agent gave a replica the former port of another one. Peers that learned the new ports late copied streams across groups,
healthy replicas ended as superseded, and the error advised abandoning a disk.

**Cause.** All servers of a run shared one key, so a handshake proved the run but not the node. The same held for engines, publishers and the servers of
replica files, and for a client that counted a replica toward a commit.

**Fix.** Each server's key is derived from the run's key, the kind of server and its node's index (`io/network/server_key.h`). A connection to any other server fails in the handshake,
and is retried like a refused one. No message changed.

**Cost.** One keyed hash per client and server.

**Test.** `ReplicatedJournalTest.IgnoresAReplicaOfAnotherGroupAtAPeersEndpoint` gives the wrong endpoint to a replica and to a client.
