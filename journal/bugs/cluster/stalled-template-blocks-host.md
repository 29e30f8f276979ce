# A stalled template blocked its host for a minute

**Found by** a tester, a model.

**Symptom.** A worker was killed while its template's fork was delayed. The host's other strategies stood still, and the status named the killed strategy.

**Cause.** The host waited up to 60 s for the template, on its event loop.

**Fix.** A running template is replaced after 5 s. A new one still gets 60 s, so load alone fails no host. The wait still blocks the host.

**Test.** `test_stalled_template_is_replaced`.
