# A worker aborted at another run's gateway

**Found by** the tester of the cluster, a model.

**Symptom.** After an agent restarted, two runs swapped their gateways' ports. Workers logged in to the wrong gateway and aborted, and the fourth abort halted the session for good.

**Cause.** `RemoteVenue` took a rejected login for a broken invariant. It also accepted any other server's reply, such as that of a GLIMPSE port, which takes the same credentials.

**Fix.** A connection counts only if its first bytes accept the login with the run's session name and the requested sequence number. Anything else is a failed connection,
after which the worker resolves the endpoint again.

**Cost.** None.

**Test.** `RemoteVenueTest.ReconnectsUnlessItsOwnRunsGatewayAcceptsTheLogin`.
