# A node of 0.7.1 can join a fleet that no longer guards against it

State: fixed

Found by: a model tester, by reading.

**How it showed.** The changelog forbade such a node, since it ignores the limits of tokens. But nothing refused it.

**Cause.** The oldest version of the protocol was still 5.

**Fix.** It is 6. Gossip, links and calls refuse the older node, and say to upgrade by one release at a time. A node of 0.8.0 writes version 6 from its first word with this release.
The choice of ladders and of backups for edges of 0.7.1 has gone.

**Cost.** An upgrade from 0.7.1 must pass through 0.8.0, as the changelog already said.

**Test.** `TestThisReleaseSharesAFleetOnlyWithThePreviousOne`.
