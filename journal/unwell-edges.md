# Leaving an edge that is unwell but alive

**Problem.** An edge that lost large packets, had narrowed or stuttered kept a fifth of the audience beside four healthy edges. Its viewers were frozen for 45 to 89% of the time, or had no video, and `status` said `ready`.

**The rule.** One meter for each viewer adds up the time for which its video was late or lost. An edge is degraded when half of its viewers have 0.8 s of that, and clearly more than at its peers. No part of it knows the cause.

| Choice | Why |
|---|---|
| The meter sees only the way from the edge to the viewer | With home edges, a stream's viewers are all on a few edges. A stall of its sender would single those out. A slow relay is left to the standby relay |
| An edge's *suffering* viewers are compared with its peers' merely *troubled* ones | A fault that all share crosses one threshold a moment sooner somewhere. With two, it has long shown at the peers by then |
| The hypergeometric chance of the split must be under 1 in 10,000, unless no peer has trouble | A provider's viewers are dealt to edges at random, and a ratio alone would pick out small edges |
| Each edge judges itself, from the loads that it already gets | There is no master. An edge claims its turn for 0.4 s first, and all rank the claims alike, which keeps to the fifth of a zone |
| A degraded edge reports itself as `Doubted` | Doors of 0.7.1 then avoid it too |
| The trial begins with our own clients | They can explain a wait and move. A stock newcomer at an edge that loses large packets can do neither |

## Real processes

Five edges, 108 seated viewers and a round trip of 37 ms. The fault lasts 28 s. These are single runs of the first version, before the changes in the next table.

| Fault | Frozen before, ours and stock | After | Longest gap |
|---|---|---|---|
| Packets of over 1,100 bytes are lost | No video; gaps of 8 to 10 s | 7.9% | 2.9 s |
| The link falls to a third of its load | 64 to 70%; 82 to 89% | 6.2%; 6.9% | 2.9 s |
| 13% are lost each way | 0.2%; 46% | 0%; 0.4% | 0.6 s |
| It stops for 0.6 s in every 1.1 s | 45% | 5.4% | 0.7 s |

The gap of 2.9 s is not the verdict, which takes about 1.5 s. The viewers ask for a keyframe, the edge loses it, and the sender can be asked again only after 2 s.

With those changes, the longest gaps were 2.1, 2.4, 1.1 and 0.7 s, in one run each on a crowded machine. Other values passed too: 1,000 bytes with a keyframe each second, 3.2 Mbit/s behind a queue of 200 ms (2.9 s), 20% loss (1.9 s), and stops of 0.75 s after each 1.5 s.

## What the simulation then showed

| Seen | Change |
|---|---|
| The edge went from suspect back to well, as its viewers failed over one by one and took the evidence with them | Viewers who have left in trouble count for 1.6 s more |
| Gaps of 3.2 s, behind a keyframe that was requested 1.1 s after the fault and lost | From the first alarm, at about 0.5 s, the edge requests none, and leaves the next one to the heir where frames are missing anyway |
| At 14% loss, stock clients took 5 to 7 s to leave. Pacts kept failing, and a backup then rests for 1.25 s | A hand-over needs no pact, so an edge in a hurry uses a resting backup |
| Stock sessions were lost for good at a lossy edge. A pact's first renewal arrived, the one with its leases did not, and the backup won a pact in which it had nothing to take over | A backup claims no pact that holds no session. It can still happen to a session that enters a pact which holds others |
| A lossy edge's claim took over 1 s to reach its arbiters, so it took them for gone and ended its stock sessions | It waits 3.2 s if the viewer has been losing packets |
| One pause of 0.6 s on a busy path got the edge degraded, through the burst after it | The first stall excuses the next 3.6 s. A second does not |
| Where no packet of media is small enough, a client hears only heartbeats, and takes that for a silent sender | The edge ends such a session, by the rule that a door would apply to its request |

Of 1,000 seeds of `unwell-medley`, one failed: a viewer of a narrowed edge froze for 3.1 s. None used an index twice or repeated a frame.

**Wrong guesses.** We first let a degraded edge reopen its pacts at once. That only gave the backup more empty pacts to win.
We also had clients count a stall from their last frame. After a migration they then asked a door while the next keyframe was merely on its way.

**At 500,000 viewers** the machines were short, and each degraded edge's viewers made their next edge suffer. No more than a fifth were degraded at once, but 56 of 225 were degraded or on trial, and so nearly empty.
Edges on trial now count towards the fifth, or towards two in a small zone.

## Not built

| Option | Why not |
|---|---|
| A detector for each fault, such as probing the MTU | The next fault would need another |
| The edge gives up, by no longer renewing its leases | It needs no call to get through, but every viewer would wait for a keyframe, and some would go to an edge where they cannot stay. It may be the cure for [an edge with a poor link](bugs/narrowed-edge-is-left-late.md) |
| Hand every stock client to a lower edge if it has no higher one | Firefox ends such a session after about 25 s. Only one that gets no video goes there |
