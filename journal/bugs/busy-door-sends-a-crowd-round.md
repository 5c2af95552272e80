# A door that was behind sent a crowd round doors that were as busy

Ids: throng-3

State: fixed

Found by: joins-at-a-slow-core.md, and the lab's `overload/all-edges-killed` and `overload/kill-one`

**How it showed.** Two edges shared one full core. Their doors told hundreds `unavailable`, which is no reason of the fleet's and breaks P4. b88c99b said `full` there, which was true.

**Cause.** Two fixes met. A door whose handshakes are behind [passes no offer on](joins-at-a-slow-core.md), and one that has not searched [may not say `full`](false-full.md).
So it named other doors at once, though a search under way was about to find every edge busy.

**Fix.** Such a door holds a newcomer, unread, for up to 0.3 s. It says `full` as soon as a search finds that, and places the offer if it catches up.

| `unavailable` in seeds 1 to 4 | Before | After |
|---|---|---|
| `cold-rush` | 306, 78, 519, 19 | 1, 0, 0, 0 |
| `newcomer-rush` | 70, 380, 161, 238 | 10, 344, 27, 28 |

**Tries that failed.** Holding a newcomer for 0.6 or 1 s left one without a picture or a reason for 3 s, in one seed of four. Holding movers too made them late:

| Movers held, in `collapse-kill-one` | `unavailable` | Late viewers of 1,400 |
|---|---|---|
| Not at all | 204 to 239 | 0 |
| 0.3 s | 159 to 203 | 0 to 5 |
| 1 s | 16 to 36 | 2 to 14 |

**Cost.** A newcomer for whom another edge does have time is sent there 0.3 s later.

**Second fix.** A mover still heard `unavailable` at once, and so did a newcomer if the door stayed behind while searches found room. The door does not know the fleet's reason then, so it now says what it does know: `busy`.
Our clients ask the next door, as before. The lab accepts `busy` only if the operating system charged the door, or every edge with a free seat, for 90% of its cores.

These figures are of the first fix.
On seven shared cores, `all-edges-killed` broke P4 404 times before and 74 and 115 times after; b88c99b did 173 times. `kill-one` failed twice before, and passed once in two runs after, as did b88c99b.
Some of those are [joins that wait at a full core](joins-at-a-slow-core.md).

**Later.** [One line at the door](../one-wait.md) replaced this rule. A busy door no longer sends anybody to other doors.

**Tests.** The schedules `newcomer-rush` and `newcomer-flood`.
