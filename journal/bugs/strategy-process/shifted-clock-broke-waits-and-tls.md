# The shifted system clock broke timed waits and TLS

**Found by** the testers of the verdicts and earlier leads, both models.

**Symptom.** On `live`, `multiprocessing.Event.wait(10)` expired at once and a new certificate was not yet valid, so correct strategies got
`strategy`.

**Cause.** The shifted time was compared with the real time of the kernel or of a certificate.

**Fix.** The C library's timed waits convert a deadline near the shifted time, and TLS and Kerberos libraries, recognized by the caller's address,
read the real time. A shift of seconds was rejected: it still shortens waits, and no longer exposes a seed from the date.

**Cost.** Statically linked TLS code, timestamps that a strategy sends to a server and raw futex deadlines still use the shifted time.

**Test.** `test_standard_library_works_on_every_path[timed_wait]` and `test_new_certificate_is_valid_on_every_path` in
`tests/integration/python/test_script_behaviour.py`.
