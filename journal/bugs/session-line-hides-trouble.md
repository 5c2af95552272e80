# A session's line hid 15 s on a narrowed link

State: fixed

Found by: a model tester who ran a fleet as an operator (W39)

**How it showed.** The line said `why: best`, `loss: 0` and `freezes: 0`. Chromium had counted two freezes and 105 lost packets.

**Cause.** `why` and `loss` were those of the session's last moment. Freezes were found by looking twice a second for a gap of 1.5 s.

**Fix.** A session adds up its losses, and the time for which each limit held it back, and takes both along when it migrates. Its line has those. The sender also follows a player with a buffer of 200 ms, and counts a freeze where that would stand for 150 ms.

**Tries,** against the receiver of the sender's link tests, with 24 sessions on each kind of link. Each cell has the freezes counted, and in brackets those that the receiver had.

| Estimate | Clean, near | 2% bursty loss | Narrows to 900 kbit/s | 5% loss, far | 700 kbit/s, lossy |
|---|---|---|---|---|---|
| The playout controller's lateness, and skipped frames | 14 (0) | 14 (2) | 36 (33) | 105 (59) | 256 (78) |
| Not in the join; each interval by itself | 1 (0) | 3 (2) | 28 (33) | 69 (59) | 263 (78) |
| The main picture's lateness or the slowest train, not their sum | 0 (0) | 2 (2) | 23 (33), none in 5 sessions | 69 (59) | 256 (78) |
| With the rest of a group whose repair was given up (kept) | 0 (0) | 2 (2) | 29 (33), some in all | 69 (59) | 267 (78) |

On thin, lossy links the count is three times too high. The edge probably counts late repairs that the receiver did not need; that was not traced. Only a report from the player could be exact.

Loss from transport-cc reports alone was zero in 10 of 30 narrowings, because an edge skips most reports of a roomy link, and the burst fell into those. The larger of that figure and the packets that NACKs name is within 30% of the truth on each of the 12 kinds of link that lose more than a few.

**Test.** `line-of-a-narrowed-link` in `internal/sim`, which also holds a second viewer's line to no loss and no freeze.

The estimate's excess [has been traced and removed](freezes-are-overcounted.md).

**Review.** A model reviewer who did not write the change ran `line-of-a-narrowed-link` on 200 seeds. It demanded a loss even where the link's queue had dropped nothing. It now demands one exactly if the link has dropped a packet.
