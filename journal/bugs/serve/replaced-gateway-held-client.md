# A replaced gateway held its client with heartbeats

Found by the tester of outside clients, a model.

- **Symptom.** A gateway's machine was cut off from the cluster, but not from the client. For 60 s the client got heartbeats and
  no answer to a cancel, while its order stayed live on the new gateway.
- **Cause.** A machine without a controller stops its nodes only after 60 s.
- **Fix.** After 6 s without a controller, the machine restarts its served gateways. A timeout on commits was rejected: it would
  miss idle clients, and disconnect everyone in a journal stall.
- **Cost.** Clients also reconnect once if the whole cluster has no controller for that long.
- **Test.** `test_gateway_that_is_cut_off_disconnects_its_client`.
