# The checks on eight cores

**Problem.** `.ci/run` was laid out for 32 cores, and must now pass on 8 within 90 minutes. It would have run one package and one browser at a time there, which I reckoned at over 80 minutes.

| Option | Result |
|---|---|
| Two browsers beside the other real-time steps | They used about two cores together. But other work had the machine at a load of 40 to 90, and many tests missed their times, so that run decided nothing |
| Move the simulations to a larger machine | Not needed. They take 15 minutes |
| **Two packages or browsers at once, and one step after another** | Chosen. Each has four cores, as it had on 32 |

The migration's six tests each start two browsers, and now run two at a time. No limit, workload or seed has changed.

**Memory.** With `GOGC=400` the simulation of the tree grew to 22 GB of the machine's 32. It now has a `GOMEMLIMIT`.

**Result.** One run took 3,172 s on an Intel Xeon guest with a warm build cache, whose host stole 0.1%. The simulations took 913 s, the internal packages 436, the browsers 951, and the other real-time steps 773.
Other work ran beside it for most of that time, and the code was brought up to date as the browsers began. Four seeds failed, and every other step passed. Each of the four showed a defect, and got a fix in the product:

- `outlive-zones/1`: [a zone was lost as its terms shortened](bugs/a-zone-is-lost-as-its-terms-shorten.md).
- `core-slows/12`: [a late edge refused a repair](bugs/full-core-or-link.md).
- `leases-add-to-late-calls/1`: [a sound edge aborted a handshake](bugs/edge-dies-in-a-handshake.md).
- `narrows-briefly/42`: [a door said `full` of an estimate](bugs/door-says-full-of-an-estimate.md).

**A wrong guess.** I took `nice` to shield a run from other work. The kernel groups processes by session first, and each browser starts its own.
