# Busy nodes took their links for full

Ids: N71 of f187c207

State: fixed

Found by: the scenario `tournament`

**How it showed.** With 2,000 streams and about 14,000 viewers on loopback, all four relays and several origins logged that their links were full. Most cut their seats to one or two. Six seconds later edges fell back on the origins, the machine saturated, and no viewer had video again.

**Cause.** A second run, on a machine that was half taken by other work, logged each child's figures. At the first cuts no child had lost a chunk. Round trips had grown from 3 to 25 ms to 60 to 150 ms, because both nodes waited for a processor and then took long steps.
That counted as a queue. A child that read late seemed to get less than it was sent. The rule that doubts such an overflow for 1.5 s did not apply, since new subscriptions kept raising the load.
The parent then took one slow round's rate for its link's capacity. Each child that it shed fetched hundreds of streams elsewhere, which added to the work.

**Fix.** Each node measures how late its beats are, and how long its steps take. Twice the longest such delay of the last second, at each end, is taken off a round trip before that counts as a queue. Loss counts as before.

| Option | Why not |
|---|---|
| Count only loss | A deep queue loses nothing until it has made the parent seem silent |
| The kernel's time stamps | They show the wait in a socket, but not the time from a step's start to its sends |

The first model in virtual time only had nodes read late, and did not show the bug. One beat of each batch is fresh, and a child keeps the least round trip. They must send late too.

**A second cause.** In a later run at full size, beside other work, three origins still cut their seats on loopback, 0.7 s before any link timed out. The fleet then collapsed.
The children's figures were not logged. There are two candidates: a delay of over 250 ms counts as a pause and is not subtracted, and loss in a stalled child's own socket counts as the link's.
In virtual time, steps of up to 400 ms alone made no origin call its link full in 6 seeds. Steps of up to 100 ms with sockets of 208 kB cost a relay its seat in 12 of 12.
`TestLossInABusyChildsSocketIsNotTakenForAFullLink` in `treesim` has that case. We do not know whether sockets overflowed in the real run.

A child now says in its reports when its own socket has overflowed, and its parent then counts no loss. The cost is that a link which is full at the same time is noticed later.

**A third cause.** Nodes on loopback still called their links full in three [saturated runs](saturated-tournament-does-not-recover.md), all beside other work and without recovery.
Those were not traced. A delay of over 250 ms is enough in virtual time: if only the edges take steps of up to 700 ms, a relay calls its link full and cuts its seats to between one and four.
Four seeds each did not show it with steps of up to 400 ms, or with relays that take such steps too. `TestChildrenWithVeryLongStepsAreNotTakenForAFullLink` in `treesim` failed in about half of its seeds.

A parent now draws no verdict from a round in which it or the child has stood still. The child says so with the flag that it had for an overflowing socket, so an older parent heeds it too.
That test then passed 40 seeds of 40, and CI runs 12 of them. The cost is that a link which is full while its nodes keep stalling is not noticed. Saturated runs on real processes were not repeated.

**Test.** `TestBusyNodesDoNotTakeTheirLinksForFull` in `internal/sim/treesim`. [The journal](../tournament.md) has the runs on real processes.

**Review.** A model reviewer who did not write the change checked the new `warnings` field of `treesim`'s world. It only collects log lines, and no older test sets it.
