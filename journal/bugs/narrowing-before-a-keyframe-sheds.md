# A path that narrows just before a keyframe sheds viewers who fit

Ids: near-6

State: fixed

Found by: a model tester (near the latest fixes)

**How it showed.** An edge with 72 viewers fell from 36 to 16 Mbit/s behind a queue of 2 s, 0.2 s before a keyframe. It sent about half of them away, although their lowest layers took 10.5 Mbit/s. It came with [the early cut for a deep queue](deep-queue-keeps-collapsing.md).

**Cause.** A packet is charged 600 bytes at least, so those layers were reckoned at 26.3 Mbit/s. The early cut measured a backlog of mostly keyframes, whose packets bear no surcharge. It found 16.4 Mbit/s, so the lowest layers seemed to take 160% of the path.

**Fix.** If the lowest layers' packets are surcharged, the early cut sets no limit below their charge (`edge/overload/backlog.go`). The rounds still can. On processes, three runs shed 31, 60 and 36 sessions before, and three shed none after.

**Cost.** Such a narrowing loses the early cut. The longest gaps were 2.4 to 2.5 s, and the edge had set no limit after 10 s: each viewer's own estimate lowered its layer. The surcharge still makes a measured rate depend on the size of the packets.

**Other tries.** Cutting to a quarter above the lowest layers' charge also shed nobody in three runs, with longest gaps of 1.8 to 2.3 s. It sets a limit that was never measured, and was not tried on a path that is really too narrow. A schedule in the simulation did not reproduce the shedding.

**Not traced.** With and without the early cut, one run shed a few viewers 27 to 35 s after the narrowing.

**Test.** `TestABacklogOfKeyframesSetsNoLimitBelowLowestLayersOfSmallPackets`.
