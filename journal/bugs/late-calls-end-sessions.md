# Late calls between nodes ended the sessions of stock players

State: fixed

Found by: `scale/zone` with 500,000 viewers on 225 edges

**How it showed.** Calls between nodes were late for some seconds. Leases lapsed at healthy edges, and backups took their sessions over. They then ended 2,300 batches of those for want of processor time, a feed or room on the path.
Stock players stayed dark for good, although their edges were alive. The schedules `congested-fleet*` showed it in 9 seeds of 60.

**The rule.** A false suspicion may cost time, but never a session.

| Cause | Fix |
|---|---|
| A backup kept a stock client's session for 2 s from the end of the lease, which had passed before a late verdict came | It keeps it for 25 s, and tries less often as that goes on |
| The last owner had room, but no longer stood by | After 0.5 s the backup asks it to, and passes the session back |
| A backup without a feed or a single seat claimed the pact all the same, 0.5 s later than others | It leaves the pact to the owner while their connection is open. The other backup needs no claim of its |
| An owner without a verdict refused its stock clients' checks after 1 s | It waits 20 s, unless the processes of the backup and the arbiters are known to have ended |
| A session on its way to an heir was dropped after 5 s | A stock client's is offered for 25 s |
| The owner had begun an appeal when a late backup nominated itself. That took the viewer's reports from the owner, and the appeal kept the backup on probation | The owner raises [the flag](../cut-off-zones.md) 0.5 s before any appeal, and a backup reads it within 0.25 s before it nominates. Without a flag, an owner that hears of its loss waits 2 s more |
| The backup at home could win its pact during an appeal. That stopped the owner, while the one abroad still kept away | The owner leaves that pact first |

With the first five, 3 of 160 seeds failed, all by the sixth. With all seven, none of 320 did.

**Cost.** A player that would reconnect at a goodbye now waits for its own timeout if the fleet is really full, or if its edge's backup and arbiters have fallen silent for good.

**Tests.** `congested-fleet` and `congested-fleet-loses-a-zone`.
