# Checks were loosened after they failed, or could not fail

Ids: K41

State: partly fixed

Found by: audit.md, strict-judge.md, steady-tests.md and fault-campaign.md

Each check has its first limit again. Two of them still fail, and are expected failures. None breaks a numbered promise. No fix was tried for that of the path's estimator.

## Open

| Check | What the edge does | Expected to fail | Must pass |
|---|---|---|---|
| A crowd of three times the audience, and then no feedback, sets a limit | It sets none, as keyframes had shown the path to carry six times the load. With no keyframes to show that, it sets one 29% below the earlier load, which the check forbids too | `TestSilenceSetsALimitAfterASmallerCrowdToo` | The same with 5 times (it was 100) |
| Large first keyframes leave in 75 ms | Those of four streams take 87 ms. A pace of 2.9 times the layers meets it, and overflows two links of `TestNeitherStartsNorKeyframesOverflowAQueue`, as [3 had](../warm-heap.md) | `TestFirstKeyframesLeaveWithin75Milliseconds` | 90 ms |

## Fixed

- **Newcomers have all their room 22 s after a path overflowed** (`TestNewcomersGetLessOfAPathThatHasLatelyOverflowed`). One overflow took two cuts, and the 20 s of wariness began again at the second. They now count from the first.
- **Keyframes of 300 kB overflow no queue of 30 ms** when the edge stops for a moment (`TestAnEdgeThatStopsForAMomentOverflowsNoShortQueue`). The pacer booked the long train after a late return as if it had left on time,
  so the next trains kept the queue that deep. It now does so only if the return before was late too. Never doing so starved a narrow link at an edge that is always late. With stops of 50 to 400 ms, no packet overflows in 50 runs of each; before, up to 12 did.
- **`odd-packets`** has its floors of 85% and 15% again. The first form was wrong: a dozen random losses, which no server can repair, decided the run. The sender now loses a fixed 2%.
  Every 50th packet was tried first, and gave 88 to 97%, probably because it keeps step with the groups. With uneven gaps, five seeds gave 91 to 93%, and 8 to 9.5% frozen.
- **`door-woken`** was made harder after the runs that it wrongly passed, but had not been tried on the present guards. A build without them failed it on three seeds of three, with 14 to 25 viewers refused; the real one refused none, in one run.
  That build passed every test of `intake`, `frontdoor` and `node`. `TestAWokenDoorServesNoConnectionThatCameEarlyInItsPause` and `TestAWokenEdgeKeepsNoSeatForADoorThatHasStoppedWaiting` now fail on it.
- **Random faults meet a full fleet** in `random-full`. In such a fleet no fault on an edge used to be drawn (`TestRandomFaultsStrikeTheEdgesOfAFullFleet`). Five seeds passed, with 135 to 177 viewers refused in each.

## Loosened by later fixes

Model testers compared each changed test with the one that it replaced.

| Check | What it let pass | Now |
|---|---|---|
| `requireFed` in `treesim` | Once a lack was kept by stream, it saw none. A build that gave up a starved stream's viewers for no gain passed every test | It holds each lack to the same limit. That build fails `TestOneOriginsBadUplinkDisturbsNoOtherStream` |
| `narrows-briefly` | The narrowing was booked as a fault of the only edge. That excused silence to newcomers, gaps until 5 s after it, and `full` for 4 to 5 s | Only a `full` made during it is excused. What that shows is brief-narrowing-darkens.md |
| `TestANodeThatHasLostItsFleetIsReadyOnlyOnceASenderComes` | It waited up to 20 s for the edge to be unfed. Not waiting was wrong too, since a feed counts for 1.25 s | The edge must be unfed 1.5 s after the others have closed. A build that takes 5 s fails |

Two were left as they are. `TestNewcomersGetLessOfAPathThatHasLatelyOverflowed` is its first form, word for word. `wasFullUnmeasured` in the simulation excuses a `full` that the first judge failed, but only where that one was wrong.
In 40 seeds of `medley`, its estimate never put over half a core on a second that was measured at half or less.

**Cost.** A scenario with `random` and more viewers than seats draws other faults from the same seed.
