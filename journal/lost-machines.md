# Migrations and credits between real machines

**The question.** Do migrations and join credits hold between real machines, when one loses power or is cut off, with real delay between zones?

**Why one machine cannot answer it.** There all nodes share one kernel, one clock and one scheduler. Leases are measured on two machines' monotonic clocks, and a stall of the
whole machine stops both sides alike. A killed process closes its connections, which a machine without power does not. This kernel also has no netem, so the lab's proxies
delay the links between nodes, but not a viewer's path to a backup in another zone.

**The smallest fleet that answers it** has ten machines of 2 to 4 cores in two zones, 60 ms apart by round trip. Each zone has an origin with a relay, two edges, a front door, and an audience.
Four edges are the fewest that leave a session two backups after one is lost. `scale/lost-machines` is the scenario. It states a capacity low enough that two crowds have to wait for credit.

## The runs

The guests were Zen 5, with an MTU of 1,500. The faults were done from outside, within 0.05 s of their times in the second run. In the first they came 0.46 s early, so it was judged again at the true times.
A machine that lost power came back at once with nothing running, so its peers got resets. An isolated one was silent.

| Run | Build | Verdict | Promises | Gap at a death, p99 | Asked again | Covered |
|---|---|---|---|---|---|---|
| `lost-machines`, 2,400 viewers | 0ef0d08e | Failed | All kept | 3.6 s | 47% | 90.9% |
| The same, seed 2 | bd608998 | Failed | All kept | 2.9 s | 27% | 100% |
| `ten-machines`, 5,000 viewers and not its 17,000 | bd608998 | Failed | P5 once, P6 twice | 3.6 s | | 97.6% |

**The answer.** Migrations and credits keep the promises between real machines. In the two runs of `lost-machines` no frame of 3.6 million was flawed, no packet index was used twice, and nobody on another edge froze.
The isolated edge's viewers were back within 1.1 s. Both crowds had a picture within 1.8 s, although a front door lost power during the second. Their wait for credit was never long enough for `queued`, so that reply was not tested here.
Isolating an origin with its relay, which are half of the arbiters, moved nobody.

**The threshold of 2.5 s on the gap is missed when a zone has only one other edge.** That edge is nearly every session's first backup. It takes over what its stated path has room for, stock clients first.
In the first run it dropped the other 479, although their second backups in the other zone were nearly empty. Backups now pass sessions on, but 220 were still dropped in the second run.
They asked again, and the door seated them at that same edge 2 s later. [The bug](bugs/one-neighbour-drops-sessions.md) is open.

In `ten-machines` one stock viewer was never taken over, probably for [a lost check](sizing-the-event.md#what-the-runs-found). Two thin viewers froze for 3.4 and 3.7 s after their third migration. That was not traced.

## After the fixes

With [the changes to a backup's waits](bugs/one-neighbour-drops-sessions.md), `lost-machines` ran twice more on ten machines, with seed 1. `ten-machines` was not run again.

| Build | Verdict | Gap at a death, p99 | Asked again | Covered |
|---|---|---|---|---|
| 374aa1d8 | **Passed** | 2.31 s | 9.6% | 100% |
| da37bc4a, the final code | **Passed** | 2.45 s | 9.0% | 100% |

## Rehearsals in namespaces

| Run | Outcome |
|---|---|
| 600 viewers, with a last fault that isolated all of the second zone's servers | Failed P4 to P6 from that fault on. The one edge that was left had seats for three quarters, and 107 sessions had no surviving backup. That is a lost zone and not a lost machine, so the fault was taken out of the scenario |
| 2,400 viewers | Every promise kept, gap p99 0.9 s. 4% were counted as leaving a healthy edge: they were our clients, who renew a session that has used up its backups. The judge now counts that with the failover |
| `ten-machines`, 200 viewers on two busy cores | Void, with no violation |

**Wrong guess.** We expected trouble from clocks and silent peers. There was none, with clocks up to 92 ms apart. What failed was room at the backup, which one machine shows as well.
