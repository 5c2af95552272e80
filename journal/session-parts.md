# A session at an edge has three parts

**The problem.** `edge.viewer` had 146 methods in 34 files. Any of them could read any field, and its state lay in flags: a nil shard meant "not connected", and a deadline that was not zero meant "waits for a seat".
Four planned changes meet there: one pacer for the whole audience, disposable frames, lines that are bound late, and backups in other zones.

**The choice.** Go hides fields only between packages, so the parts are packages.

| Package | Owns | Named states | Methods, files |
|---|---|---|---|
| `edge` | The seat, and the order of a tick | offered, awaitingSeat, serving, refused, closed; staying, awaitingPicture, told | 54, 14 |
| `edge/sender` | Streams, layers, pacing, repairs, reports | | 118, 26 |
| `edge/cover` | Leases, the held handshake, hand-overs | owning, keying, ended, passedOn; unplanned, planned, lowering | 47, 8 |

`edge/liveness` has the evidence that all three weigh, and `edge/source` has the cache and whether it is fed. There are more methods than before, because a read of another part's field is now a named question.
The sender is still large. But it calls neither of the others: it returns `Planned` and `Change`, and is given `Limits`. The cover reaches the session through seven methods.

A pacer for the audience belongs in `sender.Shared`, and binding a line later in what is now `Sender.Init`. A new reason to hand over is a call of `Cover.PlanHandOver`.

**Options that were dropped,** without a trial.

- One enum for everything. A drain tells sessions that have yet to connect, and a session can wait for a seat while its handshake is held. One enum would be the product of three.
- Parts behind pointers or interfaces. A tick would then wait for three more cache misses. The sender and the cover are values inside the session's struct, which grew from 1,184 bytes to about 1,230 in the same size class.
- Callbacks from the sender for each event. Returned values keep the order of a tick in one function, and the link tests need no session.

**No change of behaviour.** The simulation is deterministic. 395 runs, of all 350 schedules with one to three seeds each, gave the same verbose output byte for byte before and after, the 43 that show known issues included.
The compiler's escape analysis has no new allocation in a tick, and no lock was added.

**Cost.** `spillway-lab bench --only mix` on 32 cores of an AMD EPYC, three runs of each in turn. The figures are microseconds of processor time for a viewer in each second.

| | Before | After |
|---|---|---|
| With segmentation offload | 780, 705, 668 | 672, 760, 685 |
| Without | 1,727, 1,467, 1,413 | 1,720, 1,793, 1,440 |
| The floor without, which is the same code in both | 1,467, 1,279, 1,109 | 1,279, 1,711, 1,657 |

No difference shows, but runs differ by a tenth and more, so one of a few percent would not.

**Wrong guesses.** The first layout prefetched 1,080 bytes where the old had 976, since it took in the cover's cold fields and a second copy of the arrival. Both were taken out.
A method `Beyond` on the embedded source made every test rig its own `Sided` upstream, and called itself without end.

**Review.** A model reviewer who did not write the change compared every moved test with 1483a7da. The link tests have the same links and limits, and the literals in the edge's rig equal the constants that they replace.
`TestAViewerThatLeavesWithoutHavingHeardCountsAsLost` had come to accept any number of losses, and again demands exactly one. The test of audio copies books its room in a stand-in, so the ledger's own booking now has a test.
The jump's test is as strict. Two tests check a little less than before: the pause's test repeats the cover's rule for charging a debt, and the test for leaked frames closes the sender and not the session.

## The whole event, after the split and the fixes beside it

`spillway-lab run tidewater --viewers 3000` ran three times on each of 1483a7da and e7610a09, in turn and with fresh seeds, on 32 cores of a Zen 3 guest. All six runs kept P1 to P7, with every viewer clean.

| | Verdicts | Delay added, p99, in ms | Viewers for each edge core used | Seconds that the guest waited for its host |
|---|---|---|---|---|
| 1483a7da | Passed three times | 68, 76, 68 | 1,178, 1,176, 1,099 | 122, 100, 45 |
| e7610a09 | Void, failed, passed | 66, **106**, 71 | 1,148, 1,085, 1,074 | 135, 240, 91 |

The void run's audience lagged by 563 ms. The failed one missed only the delay, and had the most stolen time. But the new code served fewer viewers for each core in all three pairs, by 2 to 8%, so it may cost a little more.

Four more pairs, of 1483a7da and 61bcaf98, did not bear that out. All eight runs passed. The release served 1,410, 1,247, 1,324 and 1,309 viewers for each core used, and the new code 1,283, 1,383, 1,397 and 1,682, with a delay p99 of 57 to 60 ms.

With the work on links, zones, codecs and lines (c9f3a94c), three pairs all passed. The release served 1,369, 1,344 and 1,332 viewers for each core used, and the new code 1,238, 1,283 and 1,330, which is 5% fewer by the medians. The delay's p99 was 57 to 67 ms against 57 to 60.
In two of the new code's runs one viewer of 3,000 froze, and in none of the release's. Which change costs that is not traced.
