# Stated capacity, front doors apart, join credits and a ledger

## The problem

Two attempts to estimate an edge's path from its viewers' feedback had not stopped collapse. Asking, being refused and leaving all took the media's path,
feedback came only after the overflow, and a limit of packets could not be stated. In the worlds of `stated-cold-crowd`, with combined nodes and no flags,
all of 50 seeds failed and the paths dropped 2.5 million packets.

A prototype had shown that the cure needs three parts together: doors that are not edges, a stated capacity, and a limit on the offers that doors pass on.
It had one door and one shared rate limit, and it carried 33% fewer viewers on a shaped path and 58% fewer on an edge that had just started.

## Credits

| Option | Verdict |
|---|---|
| Each door takes a fixed share of each edge's rate | Not built. A door that gets the whole crowd has a fiftieth of the rate, and a dead door strands its share until gossip notices |
| Each door asks each edge for credits every 100 ms | Not built. With 50 doors and 1,000 edges that is 500,000 calls a second |
| The edge holds each offer until its turn, and doors have a window | Not built. An offer would wait in one more place, and a door would take the wait for a silent edge |
| **The edge charges a token bucket, and each reply carries the next credit** | Built |

A credit says how many offers a door may have under way, and after what pause. The bucket may go into debt, and the pause is the time that the debt takes to pay.
So doors take turns without knowing of each other. Nothing is set aside for a door, so one that stops strands nothing. A credit expires after a second, down to one offer.
In a model of 1,000 edges and 50 doors with ten times too many offers, each join took exactly one call.

A door without credit holds an offer for 0.2 s, which is before our clients send a second copy. Viewers who are failing over go first, and then each caller's first offer.
After that the door answers by itself. It repeats the edge's last refusal if that holds for this offer, so a crowd that waits for the start still hears `not-live`.
Otherwise it gives the viewer a turn. `wait_ms` exists because `Retry-After` counts whole seconds, which would bring a crowd back in bursts.

The door says `queued` only if the edge spent at least 90% of its recent joins on grants, at a rate that comes from its flags. If refusals or the ledger held it back the
reason is `busy`, and if the rate rests on an estimate it is `measuring`. At first all three were `queued`, and the simulation's check of the declared rate failed in 8 seeds of 60 of `stated-door-fails`.

A door that carries no media needs the edges' loads, which travel with the feed. It asks one relay for them ten times a second. Making it a child in the tree would have sent it every stream.

## The ledger

A seat says that a viewer fits once others have been lowered, but a layer changes only at a keyframe. On a stated path the controller therefore books, ten times a second, what each viewer
is being sent or has been allotted, whichever is more. A viewer who is connecting also books its handshake, and a newcomer three times its lowest layers for catching up.
Joins and migrations between two samples book in `edge/ledger.go`. Newcomers and upgrades may book up to 96% of the path, and viewers who fail over 5% more.

## What each change gained

The figures are from `internal/sim`. Each row is the step from the build before it.

| Change | Before | After |
|---|---|---|
| Stated capacity, doors and credits: `stated-cold-crowd`, failing seeds | 50 of 50 | 0 of 10 |
| The ledger: viewers who froze in `stated-crowd` | 11 in 10 seeds | 1 in 30 |
| The ledger: `catch-up-together`, failing seeds of 40 | 7 | 0, but 48 are seated within 5 s where 56 were |
| Lowering for as many more as have just failed over, and a turn that uses the edge's rate: `stated-spare` | 3 of 30 fail | 0 of 50 |
| Not holding back viewers within the overdraft, and repairing a loss that the pace made late: viewers who froze in 200 seeds | 5 | 0 |
| Not lending the reserve to higher layers, and counting on 90% of it: `reserved-deaths` | 11 of 30 fail | 1 of 24 |
| Spending no scarce credit on a refusal that the door knows already: the same | 1 of 24 | 0 of 100 |

## Results

In seeds 101 to 200 of `stated-crowd`, `stated-cold-crowd`, `stated-death`, `stated-spare` and `stated-door-fails`, which nothing had been tuned on, no seated viewer froze for over 1 s.
Of those 500 seeds, one had a needless `unavailable`, and in one two viewers took 5.1 s to fail over. So did one viewer each in 2 of 100 seeds of `reserved-deaths`.
There a door had taken an equal share of the joins while another left its share unused, and so gave turns that were too late. It is now told its share by use.

The lab, on real processes, with one run each. The release had combined nodes and no flags.

| Scenario | Most seated by the release | With doors apart and a stated path | First viewers who froze for over 1 s |
|---|---|---|---|
| `packets-10x` | 123 | 126 | 0 |
| `bits-10x` | 80 | 86 | 0 |
| `surge` | 631 | 681 and 640, in two runs | 0 |
| `processor-10x` | not run | 208 | 0 |

The lab's path carries no calls between nodes. So we also put two edges behind kernel queues of 5,000 packets a second, with 260 viewers and a crowd of 3,000. None of the 260 froze.
`faults/overload-catch-up`, which used to miss its threshold, passed.

`stated-kill-one` failed twice and then passed, with a fix after each failure. First three viewers left a healthy edge, and the overdraft was halved from 10%. Then one froze, and 27 heard `unavailable` because a door took the restarted edge for silent.

With the capacity overstated by 30%, in 20 seeds each. The release got the same `--max-mbit`, and has no flag for packets.

| Viewers who froze | The release | Now |
|---|---|---|
| `stated-crowd` | 448 | 241 |
| `stated-death` | 163 | 22 |

Those are sums, and single seeds are worse: 168 froze in seed 13 of the first.

With combined nodes and no flags, just before and after credits: `cold-flood` failed 18 and 20 seeds of 60, `tight-goodbyes` 4 and 5 of 12, and `collapse-movers` 11 and 3 of 12.

## Wrong guesses

- **That every edge should charge for refusals.** An edge with a front door has paid for a refusal before any credit can save it. With that charge and a burst of 0.25 s, `flood-packets` failed 24 seeds of 40, where it had failed 3.
  Such an edge now charges only for grants and has a burst of a second, and 2 of 40 are refused early.
- **That the ledger should hold back viewers who fail over at every edge.** In `faults/full-links`, whose edges have front doors, 83 of them heard `busy`, and a drain's gap went from 0.26 s to 2.1 s. Only edges without a door do so now.
- **That a queued offer needs no other node.** A viewer whose edge has restarted may go back to it. Without that, all five seeds of `collapse-kill-one` overfilled the other edge and froze its 700 viewers.
- **That more slack would end the last freezes.** At 93% of the stated path in place of 97%, 3 viewers froze in 200 seeds, against none. The causes were the two rules in the table above.
- **That the overhead may be negative.** It is measured against what is allotted, so it falls while upgrades wait for a keyframe. Edges then filled to 92% of the path, and 7 viewers froze in 180 seeds. An edge without a door now takes it for zero at least.
- **That `Spillway-Stagger` should follow the path.** With doors apart, a viewer asked 3.2 s after its edge had died, and broke P5. Credits do that job there, so the stagger follows only the processor.

## What was deleted, and what was not

The join queue no longer books the path: `BookPath`, `LimitPath`, `Lapse`, `TurnAway` and the sleep before a handshake are gone.

`overload/rush.go`, `shaper.go`, `MakeWay`, `Yield`, `Pause`, `PassOn` and `verdict.go` remain. They protect edges that have a front door or no stated path, which credits cannot do, and those must get no worse.
[room-for-migrations.md](room-for-migrations.md) has what happens without the estimator's. `edge/line.go` now also holds offers behind [reservations](seat-reservations.md).

## What is left

[one-wait.md](one-wait.md) has since dealt with items 1, 3, 6 and 7, and [scenario-sweep.md](scenario-sweep.md) has later runs.
[pressure.md](pressure.md) deals with items 2 and 4, and [room-for-migrations.md](room-for-migrations.md) with 5 and 10. Item 8 is done: `stated-small-packets` failed 4 seeds of 4, and now none of 16.

1. **Viewers who fail over onto a path that is full of higher layers.** They wait for a keyframe to free the room, and about one seed in 100 of `stated-spare` has one or two who take just over 5 s.
   The ledger refuses them at once, so they use up their six prompt offers and their pauses double. Holding such an offer at the door, or not counting a refusal with `wait_ms` against the client, should end that.
2. **A machine that slows.** About 5% of the seeds of `core-slows` freeze one or two viewers, and the lab's scenario of that name freezes 27% ([full-core-or-link.md](bugs/full-core-or-link.md)).
3. **One place where an offer waits.** There are still five: `intake`, `AwaitPassOn`, the door's wait for credit, `edge.line` and `admission.Queue`. If edges without a stated path gave credit by their processor,
   `AwaitPassOn` and `verdict.go` could go.
4. **One pressure level.** `shard.behind`, `lateFrom`, `Late`, `Overdue` and `longestWait` are unchanged. The guard has named states, but `path.judge` is still one function, and `edge.viewer` is not split.
5. **The guard on a stated path.** Viewers whose own machine stalls can still make it set a limit, and viewers who fail over then hear `measuring`. That was seen in one run of four on a loaded machine.
6. **Calls about sessions need no credit.** A crowd's goodbyes drop about 100 packets on a small path, and a flood of `DELETE` for made-up sessions would reach an edge.
7. **A turn reserves nothing,** and a flood of offers makes the turns of others later than they need be. An offer that never connects does not get its credit back.
   With 400 idle offers a second at two combined edges of 25 Mbit/s, 33 of 60 newcomers who shared the flood's token and address waited over 3 s. All got in. `TestKnownIssues/idle-offers-take-the-credits` is expected to fail.
8. **A small packet still counts as 600 bytes** when `--max-packets` is given too, which wastes bits on thin streams.
9. **The largest fleet with credits on real processes** has had a few edges. The 1,000 edges are a model.
10. **`faults/full-links` still misses one threshold that the release met:** three viewers move between healthy edges, probably by hand-overs. Without lowering layers in advance for viewers who fail over, one run had no such move,
    but a drain's gap of 1.7 s. `faults/overload-bitrate` misses its threshold as the release does (0.52% and 0.53% frozen side by side, and 1.72% in another run).
