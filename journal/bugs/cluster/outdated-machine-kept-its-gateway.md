# A replaced gateway held its client behind a link with a small MTU

**Found by** the tester of the operator's tools, a model.

**Symptom.** A gateway's machine lost only large packets. The gateway moved, but the old one kept sending heartbeats to its client and answered no order.

**Cause.** The machine received the controller's heartbeats but no configuration, and [restarted its gateways](../serve/replaced-gateway-held-client.md) only if the controller was silent.

**Fix.** A heartbeat carries the committed version. The timeout counts from the last heartbeat whose version the machine had.

**Test.** `test_gateway_that_is_cut_off_disconnects_its_client[small_mtu]`.
