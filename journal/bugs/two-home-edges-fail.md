# Two home edges that fail together overfilled the third

State: fixed

Found by: a fault campaign on real processes

**How it showed.** Eight edges of 26 seats had one stream's audience on three home edges, and two of those were killed. The third refused 12 of their 28 sessions. Two stock viewers had no video from then on, while five edges were nearly empty.

**Cause.** A session's backups are the other two homes, so all have the same survivor. Backups were chosen to have room for one edge's death only.

**Fix.** There are two limits, and each has its own cure.

- Seats are only a ceiling. In a fleet with many streams, migrations may fill the seats of a whole group, if the processor and the path carry them.
- The processor and the path are real limits. An edge counts its sessions by their pair of backups. A stock client gets a home edge as a backup only while that could take twice what this edge would leave it. Otherwise it gets a substitute. Our own clients keep the homes, since they ask again.

**What was tried.** Each row is 40 seeds. In about half of them the stream has one layer, and an edge's path carries about 21 viewers.

| Rule | Seeds that failed |
|---|---|
| Neither | 40 |
| No limit by seats. A backup needs room for 2.5 times the sessions in its pact | 14. The four that were read had tight paths, and the survivor's own audience had grown into the room after the backups were chosen |
| No limit by seats. Exact counts, and only 40% of a backup's capacity counts as room | 0 |

On real processes, 265 stock viewers sat on edges of 200 seats, and the two busiest were killed 50 ms apart. All were clean, and the longest gap was 468 ms.

A survivor that hands its own sessions over to make room was not built. It cannot help when all its viewers belong to the same group.

**Cost.** A stream with stock viewers reaches more than three edges once its homes use 20 to 40% of what they carry on the lowest layers. The lower figure is for edges that have only that audience.
If all six edges of a group are that full, the sessions are spread over them, as in a fleet with few streams, and nothing is reserved.

**Later.** The count took in our own clients too, so a few stock viewers on busy homes put their stream on a fourth edge, and `tournament` failed on that. Now only stock sessions count, and a backup keeps room for all that it backs up: our own clients migrate only into the rest, and otherwise ask again. The cost above is thus for the stock viewers alone. `tournament-few-stock-viewers` failed 6 seeds of 6 before.

**Test.** `Schedules/tournament-two-homes-fail` in `internal/sim`.
