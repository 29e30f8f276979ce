# An attached venue ignored its password files

Found by the testers of outside clients and of operations, both models.

- **Symptom.** After the launcher of `serve --cluster` had died, an edited or deleted password kept working. Without its output
  directory, the command published a new password that the gateways refused.
- **Cause.** The nodes keep the digests of their launch, and the attaching command never compared them with the files.
- **Fix.** If they differ, the command restarts the nodes instead of attaching. The launch plan carries the generated passwords,
  encrypted under the run's key, and a restored directory gets them back. Deriving passwords from that key was rejected, because
  deleting a file would then not change its password.
- **Cost.** A password change disconnects all clients, as any restart does.
- **Test.** `tests/conformance/test_served_cluster.py`.
