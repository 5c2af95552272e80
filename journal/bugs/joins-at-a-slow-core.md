# Joins wait too long at a core that is full

Ids: K21, K24, K27

State: fixed

Found by: audit.md, join-queue.md and docs/promises.md

**How it showed.** An edge dies beside one that is half busy, and each of its 700 viewers takes that one 6 ms to admit. About 160 of 1,400 viewers were back after more than 5 s, with no reason given (P5).
When all viewers come at once to edges that have just started, some have no picture in 3 s (P4).

**Cause.** A log of every turn showed three things. A rush begins with offers alone, and the queue promised the handshakes that pace, though a flight is several times the work.
Handshakes that waited for the path were not counted. And the door went on placing offers at the other edge, which took a third of the core while the promised handshakes got a tenth.

**Fix.** A flight counts as three offers, and a mover's wait includes the handshakes that await the path. A door whose granted handshakes have waited 0.6 s passes no offer on, and names other doors.

| In `collapse-kill-one`, five seeds | Late viewers of 1,400 |
|---|---|
| Before | 156 to 174 |
| The better count alone | 72 to 120 |
| Passing nothing on, with flights counted as offers | 20 to 41 |
| **Both** | 0 to 6 |

On processes, on five cores of a busy machine, `overload/kill-one` kept every promise in its one run. `overload/all-edges-killed` broke P4 4, 74 and 17 times, where it had 210 and 251 times.

**Tried.** Letting flights go ahead of all other work of the process left a few late viewers in 11 seeds of 20, and would hide that work from the queue's pace. It was left out.

**Cost.** In a rush on a slow core more movers are refused at first, and come back after `Retry-After`. In one of those three runs the last was back after 14.5 s, where the others took 11.

**Later.** A few viewers were still late, since their joins took 1.8 s. [One line at the door](../one-wait.md) replaced these rules. It serves those who are failing over first, and none was late in 30 seeds.
With two busy processes on the edges' core, 22% had a picture at the worst second, and all were back within 9 s. An edge cannot take time from another process.
`overload/https-10x` still has no valid run: the lab needs more cores for it than we had. collapse.md has the flood at an empty edge whose path is narrow.

**Tests.** `TestARushIsGrantedOnlyAsFarAsItsHandshakesArePrompt` in `admission`, and the schedule `collapse-kill-one`.
