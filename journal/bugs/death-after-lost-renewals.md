# An edge that dies just after losing renewals leaves sessions behind

State: fixed

Found by: `scale/breadth` with 400,000 viewers

**How it showed.** Eight of 80 edges were paused together. 408 stock viewers were never taken over, although a backup of each survived. Most belonged to two edges that were dropping 3 to 4% of their packets at keyframes.

**Causes.** They were inferred from that run's logs, and then reproduced in the simulation. One retransmission of TCP takes longer than an edge waits for a renewal, so the edge wins the pact and leaves it.

| Cause | Fix |
|---|---|
| The edge opened no pact with that backup for 1 s. All its renewals leave together, so one burst could leave a session with no backup | It opens the next as soon as the backup has answered a new call. Only a pact that fails in its first second is followed by a rest |
| Sessions enter the new pact over a second, and their other backup is told first. The first backup won the succession for those that had entered, which kept the second from taking the rest | A first backup that still has sessions in an earlier pact lets the second claim first |
| An arbiter forgets a succession once a later one is claimed, and a backup can have sessions in both | A call's claims go in the order of their serials |

**Option, not built.** The loser of a succession could give its sessions to the winner. It must then spend its holds, or a delayed hand-over would give a session two owners. That would cost most sessions their second backup at every death of a busy edge.

**What remains.** A session whose edge reaches neither backup is not covered until one answers again.

**Test.** `migrate-after-lost-renewals` in `sim`. It failed 9 of 20 seeds, 6 of 40 with the first fix, as many with the third too, and none of 100 with all.
