# Tests need a prompt machine

Ids: none
State: partly fixed
Found by: the project's CI

## How it showed

Five tests of `internal/node` failed on a starved machine, where a round trip on loopback took 140 ms. The same commit passed on a quiet one.

Stopping a test's processes for 0.1 to 1.5 s at random moments showed more: some in `internal/node`, `internal/edge` and `internal/cascade` in nearly every run.
A random jump of the virtual clock does the same, and repeatably: 25 of the node's tests failed on at least one of 40 seeds.

## The cause

Nodes act on silences of 250 ms to a few seconds, and a stalled machine makes such silences. The tests asked for one answer where another had become true.

| Test | What a stall makes true |
|---|---|
| `TestAStreamIsListedOnlyOnceItCanBeWatched` | The edge has not heard from its origin for a second, and says "unfed" |
| `TestTheFleetCountsOnlySeatsInService` | A call passes its deadline, and the node is shown as unreachable |
| `TestOffersThatNeverConnectCannotKeepAnEdgeThatDoorsPassOver`, since replaced | Probably: the offers came too far apart to lapse together, so their seats were held as a crowd's. That failure was not reproduced, only "unfed" |
| `TestAMoverIsNotToldOfTheDoorsThatItHasFled` | `edge=` is only a first choice. In each such failure under jumps of the clock, the viewer had been seated elsewhere, and so had fled other doors |
| `TestAnEdgeThatGetsSomeOfAViewersStreamsIsBetterThanNone` | `origin=` is a first choice too: in 4 of 57 such failures the second sender had gone to the origin that the edge reaches, so nothing was lacking. In the others, probably, the stalls kept interrupting the word that another edge gets the stream, without which it is not said to lack it |

In the last one the stalls showed something else. A cold node waits 2.5 s for a silent origin, and starts that wait again after each pause of its own.
So it is never ready while it is paused more often than that. It says "unfed", which is true.

## The fix

`virtual.Test` runs a test in a process of its own, on the simulation's runtime and one simulated machine. The real machine's speed then decides nothing,
and the same code always gives the same run. The tests of `internal/node`, `internal/cascade` and of a whole edge use it, with the same assertions and limits.
Five of the node's need real sockets, files or the heap, and wait for conditions.

Three more things could differ from run to run:

- A node closed its link port and opened it again. It now keeps it open.
- In the simulation, sender reports were dated by the real time of day, and the doors' certificate varied in length. Neither was seen to change a result.
- `TestSessionsLeaveNothingBehind` read the number of goroutines from the metrics, whose gathering starts a varying number. With a low first reading it waited in vain.
  It now reads the goroutine profile, and its visitors come back when a busy edge turns them away.

Virtual time found one bug at once: a-viewer-that-is-sent-nothing-makes-the-edge-spin.md.

## What is left

The tests of real processes (`e2e`, `lab/audience`, `lab/run`, `lab/bench`, `cmd/spillway`) hold pictures to the promises' times, or measure a rate.
A machine that stands still for a second does break those, and a wider limit would let a real freeze pass. So they need a machine that is not stalled for much over 200 ms.

## What was tried

Plain `testing/synctest` does not serve, for the reasons in simulation.md.

## The cost

With a cold cache the standard library is built once more, which takes a core about a minute. With a warm one, the node's tests take a few seconds of processor time.
Tests in virtual time run one goroutine at a time, so `-race` and `-cover` see nothing of them.

What is left has no expected failure, since it shows only in real time.

`TestANodeDoesNotStartOnStateThatItCannotTrust` once failed on busy cores, because a write came while its directory was being removed. `Close` waits at most a second for the roll, and not at all for the revocations.
It did not fail again in 300 runs under load, so we do not know which write it was. The test now repeats the removal. What it asserts is the same.

**Review.** A model reviewer who did not write the change read the change to `TestANodeDoesNotStartOnStateThatItCannotTrust`. Its checks are the same. It no longer happens to notice a write that outlasts `Close`, which it never asserted.

**The rolling restart with stock clients.** `TestStockClientsPlayOnThroughARollingRestart` failed once under load, and its output was lost. It then passed 15 of 16 runs on three cores, with up to four copies at once.
In the one failure, Firefox decoded no frame for 1.0 s, while its audio and the other four clients had no gap. A shorter form, with four copies at once, showed such gaps of up to 3 s in both browsers, and some before any restart.
In each of those over 0.75 s, video packets kept arriving, at most 0.23 s apart, and the browser sent no NACK and no keyframe request. That points to a decoder without a processor. The limits are unchanged, and a failure now prints those facts.

**The most sensitive test is `ingest.test.js`.** It allows 25 ms of concealed audio in 5 s, and Chromium buffers about 60 ms there. It failed in 4 of 7 runs of the suite on seven shared cores, each time beside compilers or other heavy tests.
With only the rest of the suite beside it, all 30 periods were clean. With three copies beside the suite, concealment mostly came at the same moments in different fleets, with no packet lost. Its limit is unchanged.
In one of those 90 periods the pattern differed: after a hold-up and an origin's death, one commentary had two packets discarded and about 7 ms concealed every 0.6 s. That was not traced.
