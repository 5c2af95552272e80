# Restarts and pauses erase the audience's totals

State: fixed

Found by: model testers of the operator's tools, of clients' histories and of earlier leads (state-1, state-2, history-5, slow-totals)

**How it showed.** The manual's rolling restart turned a peak of 32 and 32 sessions into 2 and 2. So did a pause of the first origin and then a restart of the second.
A restart of the only origin erased a broadcast that had been idle for ten minutes, although its edge still ran.

**Cause.** Nothing saw to it that a count had a second copy before the first was given up. An origin was ready 0.8 s before it first copied from the others, and copied again only once a minute. A drain handed nothing over.
`status` showed the figures of one origin, even if another had higher ones. An edge forgot a broadcast after ten minutes.

**Fix.**

- An origin is ready only once it has asked the others for their records. It asks again as often as about 30 kB/s allows, which is every second or two for a few broadcasts.
- Any node that drains looks at its sessions once more, and gives its counts and records to the other collecting origins. Only then is it `drained`.
- The fleet's figures are the highest of all collectors' peaks and totals.
- An idle broadcast rests at its node for 6 hours. Rounds leave it out, so that they stay short. A collector asks for the resting ones when it first meets a node, and after five minutes without it.

Merging after each round that missed a node was not built. A dead node is missed in every round, and a node that came and went behind a cut in none.

**Cost.** An origin that hangs delays another's readiness by up to 3 s, or 6 s from another zone, and any drain by up to 3 s. Origins call each other about twice a second.
A drain does not wait for an origin that hangs, since that would hold up every node's stop. If no other origin answers, it logs that, and the case is that of all origins restarting together.

**Test.** `internal/node/totals_test.go` has a test for each way, and each failed before. `TestRestingBroadcastsAreBoundedAndTheWatchedOneStays` has the bound. The schedule `totals-through-restarts` holds the figures to what its viewers did, through random pauses, cuts, drains and kills.
