# A busy edge gives our reconnecting clients no backups

Ids: N25 of f187c207

State: fixed

Found by: `faults/edge-cut-from-viewers`

**How it showed.** One run missed its threshold for covered sessions, because [21 of our clients had no backups](keyframe-sent-into-a-cut.md). They would have had to reconnect at the next failure.

**Cause.** Backups add a fifth to the cost of a join. So while joins wait for the processor, an edge left them out for clients that can reconnect. That took the late viewers of a failover [from 226 to 131](../room-for-migrations.md).

**Fix.** The answer lists the backups, and the edge calls them 3 to 6 s later, as it does a backup that has been away. If the only other edge is too busy to answer just then, it is listed all the same.

**Tried.** Calling them at once broke P5 in two seeds of four of `collapse-kill-one`. Leaving the call to the usual sweep, every 5 s, left some sessions uncovered after 8 s.

**Cost.** Such a session is not covered for its first 3 to 6 s. Behind a NAT that gives each peer another port it may never be, as before.

**Test.** The schedule `death-after-a-busy-failover`, which passes 60 seeds. `faults/edge-cut-from-viewers` was run only with 500 viewers, with which it passes.
