# A busy edge gives our reconnecting clients no backups

State: open

Found by: `faults/edge-cut-from-viewers`

**How it showed.** One run missed its threshold for covered sessions, because [21 of our clients had no backups](keyframe-sent-into-a-cut.md). They would have had to reconnect at the next failure.

**Cause.** Backups add a fifth to the cost of a join. So while joins wait for the processor, an edge leaves them out for clients that can reconnect. That took the late viewers of a failover [from 226 to 131](../room-for-migrations.md).

**Test.** `TestKnownIssues/a-busy-edge-gives-no-backups`. It passes if joins cost what they do on an idle core.
