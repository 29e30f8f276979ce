# Each unknown username delayed a valid login by a second

Found by the tester of outside clients, a model.

- **Symptom.** Beside 100 programs on its address that retried outdated usernames, a valid login waited for 100 s. A client with a shorter timeout of its own never got in,
  because each retry started at the end of the queue.
- **Cause.** The queue gave each username a turn, also those that no password can open.
- **Fix.** Order entry and GLIMPSE give all usernames that the spec lacks one turn together. The rate of checks is unchanged.
- **Cost.** The wait can reveal whether a username exists. Usernames are in `endpoints.json` and the logs, and are no secret.
- **Test.** `test_unknown_usernames_share_one_turn`.
