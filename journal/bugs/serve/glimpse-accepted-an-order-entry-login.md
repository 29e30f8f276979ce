# GLIMPSE accepted an order-entry login

**Found by** the tester of outside clients, a model.

**Symptom.** After a machine restarted, GLIMPSE had the former port of a gateway. A client that reconnected got an ITCH message as its first execution report.

**Cause.** Ports follow the order of binding, and both protocols accept the same credentials with a blank session. Neither login says which service it expects.

**Fix.** On a cluster, gateways take only odd ports and GLIMPSE only even ones.

**Cost.** A machine's port range grows by up to one port per gateway and engine.

**Test.** `SupervisorTest.NeverGivesGlimpseAPortThatAGatewayHadBeforeARestart`.
