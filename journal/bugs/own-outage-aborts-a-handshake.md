# A newcomer's own outage had its handshake aborted

State: fixed

Found by: a model tester

**How it showed.** [A deadline for each handshake](one-viewer-hides-a-cut.md) ended sessions that 1483a7da had served. A plain Chromium page was put behind a proxy that delayed or dropped its UDP, at a healthy edge.

| The link, from the answer on | 1483a7da | With the deadline | Now |
|---|---|---|---|
| Nothing reaches the browser for 2.6, 3.5 or 4.5 s | All connect | All fail | All connect |
| It is out both ways for 3 s, just after the first checks | Connects | Fails | Connects |
| A round trip of 2.1 s | Connects | Fails | Connects |
| Round trips of 0.6 to 1 s that lose 20 to 30% each way | 23 of 30 connect | Not run | 28 of 30 connect |

**Cause.** The evidence was that a backup hears the client. That says nothing of what the client hears.

**Fix.** Half a second before the deadline, the edge has its backups check the client, by the proposal that also precedes a hand-over. Backups of 0.7.1 therefore take part.
While they get no answer, and for 0.3 s after the first, the handshake is left alone. An abort would be of no use in that time anyway, since the alert follows only an answer.
A backup that is full gives no verdict, and the deadline then holds as before.

**Cost.** A backup that the client answers keeps a seat for it for about a second.

**Test.** `a-newcomers-own-outage-ends-no-handshake` in `internal/sim` failed 6 of 6 seeds without the fix, and passes 200.
