# `verify` called a recomputed run damaged

A stream had moved through several groups, and groups that held an early and a late extent were [rebuilt](../../decisions/lost-replicas.md). The session continued from the early extent. A middle one survived in another group,
with a link to the lost late one. No reader could reach it, but `verify` checked the link of every extent, and gave status 1 for an intact run.

It now follows the links from each stream's first extent. `ChainTest` has both cases.
