# Room for migrations, and what became of the estimator

## The problem

With migration, `overload/kill-one` froze between 20% and all of the surviving edge's viewers. A log of the controller's samples showed why. The backup took over 690 sessions in 0.3 s, and the packets at its port went
from 13,000 to 44,000 a second, on a path of 23,000. Until its viewer acknowledges media, a migrated session exchanges about 38 packets a second in checks and heartbeats, where that thin stream takes 14.
An offer is slowed by its stagger, by credits and by its handshake. Nothing slowed a migration, and the ledger did not apply to it at an edge with a front door.

The schedule `narrow-backup` has that case, at sizes that come from the seed.

## The design

- A migration books a handshake's traffic until its viewer acknowledges media.
- It may book only what the path is known to carry: the stated rate, or else the most that keyframes have been seen to deliver. We can be that strict because a viewer who is refused asks again, as before.
- Migrations begin no faster than lets their first checks take a quarter of that path.
- Beyond that room, a stock client is admitted at the pace of offers, since it may never ask again. Our own clients are left to ask.

| Step | `narrow-backup`, failing seeds | Other |
|---|---|---|
| Before | 8 of 8 | `collapse-kill-one`: 595 to 757 viewers late a seed |
| Booking within the known path | 2 of 24 | |
| Pacing, and booking until the first feedback | 0 of 24 | `reserved-deaths`: 5 of 24 fail |
| Booked traffic not counted as overhead too, and a viewer's first two reports taken for its period | | `reserved-deaths`: 0 of 24. `collapse-kill-one`: 235 late in 4 seeds |
| Sessions with the longest stagger first | | 226 late in 4 seeds |
| No backups for our own clients while their joins wait for the processor | | 131, and 87 after other changes |

A migrated viewer's first report comes at any point of its period. The edge took that wait for the usual one, found every later report overdue, and sent bursts of heartbeats for seconds.

Unpaced takeovers once dropped a healthy edge's own renewals, so that its backup claimed its sessions too.

**Wrong guess:** keeping our clients' sessions until their stagger has run out, so that more migrate. They then all land on the one backup, and 3 of 12 seeds of `narrow-backup` failed.

## Needless moves in evening out

In `faults/full-links`, 3 to 6 viewers a run were moved from one full edge to another. The restarted edge had filled while they were on their way. Each short edge had counted on all of its room, and that room is counted in viewers of the lowest layers.
Letting doors compare more edges left 3 such moves, and letting the viewers wait for the emptier edge's credit left 5, so both were dropped. Sharing the room among the short edges left 3. Also counting it in the layers that viewers want left none in one run, which missed the drain's gap instead, and 3 and 4 in two later ones.
So the scenario still fails. A short edge's hint says that all its seats are taken, and a door cannot tell one with 45 viewers from one with 120. The hint needs the room for viewers who fail over.

## The guard on a stated path

Viewers whose own machines fall behind report a growing delay, which the guard took for a queue. `stated-viewers-stall` has that case. The other side of the trade is a capacity that is overstated by 30%.

| The guard may limit a stated path | `stated-viewers-stall`, failing seeds | Froze in 40 overstated seeds of `stated-crowd`; `stated-death` |
|---|---|---|
| On delay or loss, as before | 7 of 16 | 401; 167 |
| Only after loss | 0 of 16 | 1,353; 325 |
| After loss, or when bursts queue at 50 to 90% of the stated rate | 1 of 24 | 433; 132 |
| The same, but without loss only if the traffic explains all recent delay, which was kept | 0 of 16 | 511, on a later build with migration; not run |

## Deleting the estimator's rules

The plan was to delete `overload/rush.go`, `shaper.go`, `Yield` and `Pause` once credits and the ledger were in. But those protect only edges that have no door and a stated path, and other fleets must get no worse.
So we switched each rule off in the simulation. The samples are small, and only large differences count.

| Switched off | Schedule | With the rule | Without |
|---|---|---|---|
| `shaper.go` | `token-bucket`, failing seeds | 1 of 8 | 8 of 8 |
| `Pause` | `tight-kickoff` | 0 of 8 | 3 of 8 |
| Room for requests on a learnt path | `collapse-goodbyes` and `tight-goodbyes`, viewers who froze in 10 seeds | 252 | 596 |
| All that counts requests, and `Yield` | `cold-flood`, viewers without a picture or a reason in 16 seeds | 176 | 598 |
| | `tight-goodbyes`, the same in 6 seeds | 0 | 780 |
| That, and the bound on growth | `tight-kickoff`; `flood-packets`, failing seeds | 0 of 16; 0 of 8 | 6 of 16; 5 of 8 |
| Room for requests on a stated path, and taking them out of the overhead | `surge-stated-bits` | 0 of 300 | 3 of 200 |

Nothing was deleted. The last row's rules showed no effect in 70 seeds, so we removed them, and put them back after the larger sample. These rules can go only if fleets without a stated path are given up.

## Raising many viewers at once

In one seed of `swell-bits`, a probe raised the learnt rate and 29 viewers of 100 rose to the top layer at one keyframe. That put everyone 0.2 s further behind.
A crowd that has been low for 8 s on a learnt path now gets half of the spare room at a time. That holds for streams whose layers differ by more than twice. The bounds were chosen on that one seed.

Media on a learnt path also waits for connections to close. In one seed of `collapse-goodbyes` it waited until it was 0.9 s late, and 113 of 240 viewers froze. It now waits only until it is overdue.

## What is left

We also put two edges on one core, each behind a kernel queue of 20,500 packets a second that its front door shares, with 1,220 viewers and no stated limit of packets. One edge was down for 2 s.

| Build | Least share with video | The same from 8 s on, where we want 95% |
|---|---|---|
| Migrations booked and paced | 43%; 29% | 72%; 82% |
| The same with `--no-migration` | 50% | 78% |
| A turn within 1.5 s for viewers who are failing over, who had been told 6 s | 23% | 99% |
| The same, and a backlogged shard does not renew its time slice, which was not kept | 62% | 100% |

So the surviving edge's viewers can still freeze there. In the third row its path overflowed for 3 s before the guard set a limit. In the fourth the limit came early, so that one run does not show that the change helps.
In two earlier runs the shard got only 7 to 14% of the core for a second, while the other edge started. Renewing its slice needs one of the nicer threads every 4 ms, which may be why.

`collapse-movers`, the simulation's known issue of this kind, failed 5 seeds of 6 with migration, and 3 of 12 before it. Its path is 88% full before the death.

Two later runs of that case had 57% and 60% at the least, so the survivor's viewers kept their video. But they had only 74% and 85% from 8 s on. In the second, 145 of 612 sessions fitted the proven room.
The rest asked again, and the shared core admitted 15 to 65 a second, refusing the others as `busy`.

A last run had 42% at the least, and 83% from 8 s on. 126 of 610 sessions fitted the proven room, and the shared core again admitted only 7 to 100 of the rest a second.
We tried taking our own clients over beyond that room at the pace of offers, as stock clients are. That gave 62% and 79% in one run, which still fails. The survivor's viewers also froze in 4 of 12 seeds of `narrow-backup`, so that was dropped.
