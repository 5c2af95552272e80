# A zone that is cut off loses its pacts with the others

State: partly fixed

Found by: the design of [lost zones](../lost-zones.md)

**How it shows.** Release 0.7.1 kept both backups at home, so a zone that was cut off with a sender played on without a gap. Its edges now stop until it is decided who goes on.

| The viewers reach | The other zones have a sender | Stock players |
|---|---|---|
| Both sides | Yes | Go to the other zone, within 3 s |
| Only their zone | Either way | Go on after an appeal, in 3 to 7 s. A player that cannot hear one loses its session |
| Both sides | No | Go to the other zone, and have no video until the cut heals |

**Cause.** No node outside can tell a lost zone from one that is cut off, and only one edge may use a session's next indexes.

**What is left.** In the last row, the backup could wait for a sender before it takes over. It would then reach the viewer just as the cut heals, after the owner's appeal. Its nomination would take the viewer's feedback from the owner for good.
And a lost zone's only sender may take longer to publish again than a player waits for its consent checks.

**Tests.** The schedules `zone-is-cut-off` and `zone-is-cut-off-with-its-viewers`. `TestKnownIssues/a-cut-off-zone-has-the-only-sender` is expected to fail.
