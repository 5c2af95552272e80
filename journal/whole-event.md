# The whole event, with each audience on its edge's machine

**Problem.** [The earlier runs](scale.md) stopped at 129,000 thin viewers, because every packet crossed a tunnel that passes 90,000 a second. The goal was 400,000 of the mix
on 130 machines, 400,000 thin viewers with moves across machines, and 1,000 nodes. Only the last was reached. [docs/scale.md](../docs/reference/scale.md) has the passes; this is every run.

The guests had 8 cores of Zen 5 on shared hosts. No machine was left out. Shards were sized by a speed measured before each run, with a cap.

## The event

| Viewers; machines with viewers | Verdict | What happened |
|---|---|---|
| 19,000; 7 | Void, collapsed | 2,700 a machine was too many. **Three viewers saw frames twice**, see below |
| 31,000; 18 | Void | 2,300 on machines with one edge. Two slow ones lagged by 1.7 and 2.0 s and broke P4, P6 and P7. 88.9% clean |
| 234,000; 130 | Void | 1,583 Gbit/s, 99.80% clean, 0.17% left a healthy edge. 15 shards lagged, 9 of them at their start. One machine slowed 2.5 times; 4,283 sessions crossed machines. P1 and P2 broke on witnesses' wires, and P4 to P7 |
| 56,000; 43 | **Passed** | 377 Gbit/s, 99.99% clean, first frame 367 ms, gap 1,390 ms |
| 175,000; 130 | Void | 1,169 Gbit/s, 99.99% clean, no violation. One shard lagged by 303 ms, and the limit is 300 |
| 160,000; 130 | **Passed** | 1,071 Gbit/s, on 813cb95. The worst lag was 275 ms, so this pass had little to spare too |
| 400,000; 130 | Collapsed, not judged | 28 records were not collected: they were over the size that could be copied at once, and we gave the machines back. The other 102 had 288,125 watching of 316,812 at the end, and 907 Gbit/s. On 43 of them witnesses counted flaws. Every recorded flaw was on a witness's wire (holes, and 22 reorderings), none at a decoder |

We concluded that the full size could not pass: edge and lab together cost 1.9 to 3.3 ms a viewer-second on these hosts, and 3,100 viewers on 8 cores leave 2.6.

### Two more attempts

That conclusion was wrong. The edge had used 1.1 of its 3 cores while the lab ran out on its 5, so [nothing is pinned now](audience-cost.md). Doors keep their viewers on their machine, and `speed` plays the real mix.
All three runs were valid, on 6c4f864 and the same 158 machines, whose speeds were 18.2 to 41.5 with a median of 28.3. None had a flawed frame, at a decoder or on a wire.

| Viewers; seed | Shares | Clean | Refused | Violations | Where |
|---|---|---|---|---|---|
| 400,000; 1 | By `speed`, capped at 1.1 times the median | 98.45% | 348 | P4 980, P6 8, P7 536 | Ten machines had over 100 viewers who were not clean. One had 2,335, and all the P4 and P7 violations that the report lists |
| 400,000; 2 | Corrected by each machine's load in that run | 99.12% | 377 | P6 3, P7 240 | Three machines, of which none was among those ten. The worst had been given 3,916 |
| 340,000; 3 | By both runs, and capped lower | 99.60% | 0 | P7 11 | One edge, whose newest witnesses stood for a little over 1 s in the loss burst. On another, 1,078 were not clean, and it lost its parent for a moment |

The false refusals of the first run came from an edge whose machine was under 7 cores busy: presumably because it counts the time that its shards wait for a core, which the judge does not.
For this layout the judge takes `full` for true when the whole machine is 90% busy, the audience's share included. That is laxer than elsewhere, so the counts of refusals are given.

**A correction by the last run does not hold.** The troubled machines were others each time, so it is the hosts that drift. A pass needs either room for the worst of 130 hosts, or
an edge that sheds a fifth of its load without a picture standing for 1 s. Lowering a layer takes until the next keyframe, so until then the edge can only pass its newest viewers over.

We meant to go on down to a size that passes, and did not get there: the machines stood idle between runs for longer than they ran, and the allowance ended. One start was also lost to
copying files, which took 160 s where we had allowed 70. So the largest pass is still 160,000, though 340,000 missed by eleven pictures.

## Breadth

| Viewers | Layout | Verdict | Clean | Gap p99 | Left a healthy edge | Violations |
|---|---|---|---|---|---|---|
| 400,000 | All 5,000 of a failing edge cross: half before the fault, half after | Void | 97.60% | 29.3 s | 1.25% | P4 6,695; P5 5,090; P6 5,523 |
| 400,000 | Three quarters sit elsewhere, and a failing edge's machine has half a share | Void: one shard lagged by 653 ms | 98.16% | 2.60 s | 0.14% | P6 once; holes on the wire of one witness seated on another machine |
| 400,000 | The same, on a later build | Void: we set the start too soon, and most shards began late | 98.75% | 2.38 s | 0.08% | P6 11 times, by about 0.2 s; P7 4 times; holes at three such witnesses |
| 240,000 | The same | **Passed** | 99.32% | 2.05 s | 0.03% | None |

**The layout was made lighter after the first run,** which sent 113,409 sessions across machines. The others sent 60,000 and 35,000. They were played without the threshold
on imbalance, which the scenario keeps; the figure was 6 to 9% against its 15.

## Tree

1,000 nodes on 26 machines kept every promise but was void, since shards lagged. On 56 it passed, and 100 nodes passed on 14. At 1,000 nodes, 20% of the other
zones' viewers stood for over 1 s when the zone was lost, and none at 100. We did not trace that.

## What broke in the product

**A late first packet looked like a lost one.** On a starved machine a viewer reported its first packets as missing and then read them. The edge sent the cached group again, and
the viewer showed it twice. No report can tell late from lost, so the edge [no longer sends a group twice](lost-starts.md) (3dd5e80).

**The origin's death took too long to notice.** The Go publisher now gives up a silent origin after 400 ms and not 600 (813cb95).

**A door that is short of processor time seats viewers on other machines.** In a real fleet that is right. Here it puts 6.5 Mbit/s a viewer on a tunnel that carries 60 of them, so the
loss reaches other machines. That is probably how one slow machine became thousands of violations at 234,000: every flaw on a wire was at a witness whose session had crossed. `--zone-only` ended it.

## Wrong guesses

- We expected a speed measured before the run to hold during it. It moved by more than the machines differ, probably with the hosts' other guests.
- We expected the hash of edges over relays to be even enough. The busiest relay gets twice the mean, which its tunnel does not pass, so we chose the edges' names.
- We expected the edge to be the limit. It used 1.1 of its 3 cores on average at 160,000.
