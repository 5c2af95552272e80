# A session's line counted ten times the freezes that its browser had

State: fixed

Found by: a model tester

**How it showed.** In a minute on a link of 700 kbit/s with a round trip of 0.25 s and 2.5% loss, the line had 22 freezes of 5.2 s in all. Chromium had counted 2 of 0.4 s. On a second such link it was 12 against 2.
A sender that stood still for 4 s also gave every viewer a freeze, although the manual counts only those while the sender sends.

**Cause.** A receiver repeats a request while its repair is on the way. [The estimate](session-line-hides-trouble.md) took each repeat for proof that the packet was still missing. If a repeat came too late to be answered, it took the rest of the group for lost.

**Fix.** A request counts only if it cannot have crossed the packet's last repair. What the edge repairs has not changed. The estimate also starts anew after a sender's silence.

**Tries,** with 16 sessions of each population of the sender's link tests. The time is a multiple of `Link.UnderWay`.

| Freezes | `snug` | `mobile` | `far-lossy` | `uplink` |
|---|---|---|---|---|
| That the receiver had | 53 | 103 | 41 | 84 |
| Counted before | 176 | 310 | 48 | 117 |
| With a player that catches up by only 0.1 s a second | 76 | 127 | 22 | 62 |
| Repeats within 1.33 times that time left out | 97 | 190 | 47 | 96 |
| Within 1.5 | 70 | 120 | 38 | 92 |
| Within 1.75 (kept) | 51 | 78 | 34 | 89 |
| Within 2 | 48 | 73 | 25 | 87 |

On seven links, Chromium then counted 0, 0, 3, 4, 0, 4 and 9 freezes in a minute, and the lines had 0, 0, 2, 2, 0, 1 and 8. It remains an estimate, and now errs low.

**Tests.** `TestTheFreezesThatAnEdgeCountsAreAboutThoseOfItsViewers` in `edge/sender`, and `counts-through-a-senders-stall` in `internal/sim`, which failed 6 of 8 seeds without the fix.
