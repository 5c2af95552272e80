# A path that narrows behind a short queue sheds viewers who fit

Ids: final-1 of f77a69b1

State: partly fixed

Found by: a model tester of recent fixes

**How it showed.** An edge's 72 viewers took 37 Mbit/s, and their lowest layers 10.5. Its path fell to 16 Mbit/s, with a queue of 100 ms. It ended 19 to 36 sessions in each of five runs, and stock players stayed dark.

**Cause.** We logged each sample of the controller on real processes. A packet is charged 600 bytes at least, so the lowest layers and their audio were reckoned at 26 Mbit/s.
The cut was measured with the higher layers' larger packets, and came to 20 to 22. The edge's own pace then made it late, and it shed within a second or two.

**Fix.** Each viewer's demand says how much of its lowest layers is surcharge. If that is over a fifth, an overflow compares their true size with the true bits that were served.
It leaves them that share of their charge, up to 1.15 times it (`leastForLowest` in `edge/overload/cut.go`).

**Tries that failed.** With that floor only for cuts among larger packets, a later cut shed 10 viewers in one run of four. With it for all cuts, 5 runs of 12 still shed 2 to 11, because the path was taken for shaped and held below the floor.

| Case, with 72 viewers | Sent away before | After |
|---|---|---|
| Real processes, stock Pion with audio, 16 Mbit/s | 19 to 24 in each of 4 runs | None in 8 runs |
| The same at 6 Mbit/s, where not all fit | 42 to 63 in 4 runs | 37 to 59 in 4 runs |
| Simulated with audio at 16 Mbit/s, mean of 12 seeds | 25 | 0 |
| The same at 4,680 packets a second, where not all fit | 35 | 41 |
| Simulated without audio at 2,304 packets a second | 44 | 47 |
| The same at 4 Mbit/s | 48 | 45 |
| `narrows-short-queue` | Over a tenth, in 29 seeds of 40 | In 2 of 160 |

**Cost.** A path that is short of packets needs a second cut, and more viewers are sent away there. The oldest viewers' longest gaps stayed at 8 to 9 s on average in the three simulated cases that do not fit.

**What remains.** A rare seed still sheds, and was not traced. Where not all fit, too many go. Layers that rise again can overfill the path, since the limit was measured with small packets: 6 seeds of 60 and 2 runs of 8 had a later freeze of over 1 s.

**Tests.** `TestANarrowingSeldomShedsViewersWhoseSmallPacketsFit` in `sim`.

An edge whose bitrate is not stated [now charges packets their true size](../unstated-links.md). Since then `narrows-tightly`, which was an expected failure, has sent nobody away in 20 seeds, and layers that rise again froze nobody in 300 seeds of `narrows-with-sound`.

**Review.** A model reviewer who did not write the change checked the expected failure, which now searches 1,000 seeds in place of 30. Its schedule and verdict are the same, and f187c207 did not have it.

At 7ea1b3e9, a model tester's one narrowing to 14 Mbit/s left 14 of 60 viewers without video, although their lowest layers probably fitted. That was not traced.
