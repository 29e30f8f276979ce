# An outside client could fill the journal's disks

Found by the review of the promises, by a model.

- **Symptom.** A client's messages were journalled without a bound, including throttled orders and cancels without effect. Full disks stop the venue for all users.
  A reconnect loop likewise extended the gateway's log.
- **Cause.** Only a session's memory and its rate of accepted orders were limited. A rejection cannot help, since it is journalled too.
- **Fix.** A session halts when its records exceed 8 GiB, counted across restarts. Its orders get final states, and the client gets the reason
  and End of Session. The quota counts bytes, because checkpoints grow with the open orders. A gateway logs 1,000 logins per user.
- **Rejected.** A limit that follows the free space: another program's files would then end a correct session for good, whereas a venue
  with a full disk can be resumed.
- **Cost.** A session that needs more than the quota halts. Disks with less than the quota free for each user can still fill.
- **Tests.** `tests/conformance/test_journal_quota.py`, with a quota of 1 MiB. The full size was not run.

## Limits of the trust model that stay

| Limit | Reason |
|---|---|
| Traffic is neither signed nor encrypted | SoupBinTCP and MoldUDP64 have no field for a signature, so standard clients need a tunnel. Protecting the internal links needs a new transport, and the same tunnel covers them |
| A weak secret can be guessed offline | Secrets under 16 bytes are already refused. No check can tell whether a longer one is random, and a stricter one would refuse existing cluster files. The remedy is a new handshake, a password-authenticated key exchange |
| `diff` and `replay` run a bundle's code | A replay is a run of that code. A sandbox would be a new feature, and would change the results of strategies that read files |
