# Shedding as little as will do

## The problem

The first governor added to a pressure while ticks ran late, and lowered that share of the viewers by one layer. A change of layer
waits up to 2 s for a keyframe, and the lag is a mean over another second, so the pressure went on rising long after it was enough.
Between 50 and 120 ms of lag it did not fall. It refused newcomers only once half of all viewers had been lowered.

Two loads of the Tidewater mix showed it. In *past capacity*, 450 viewers watch on one core and 550 more come in 6 s. In *burst*, two cores
carry 672, 448 more come in 10 s, and in the middle of that 280 come at once: 700 a core, a ninth more than the headline test leaves.

The host was shared. A fixed AES loop inside the edge took from 32 to 57 µs from one second to the next, so a core's capacity moved
by as much during a run. Single runs below show directions, not sizes.

## What was built

Each shard has a budget, reckoned every 250 ms from what it is sending and how late it is, and never from the last budget. Waiting for a
keyframe therefore deepens no cut. Viewers state what they would take, and the budget goes to the oldest first. The newest go all the way
down before the next is touched: by the layers' rates that harms a quarter fewer than a step each, though it harms them more.

| Version | Past capacity: clean of all | Burst: clean | What was wrong |
|---|---|---|---|
| Pressure | 10%, 4%; in the second, none of the earlier viewers kept its layer | 26%, 68%, 17% | P6 broken in three of the five, and P4 in one |
| Budget, growing as the square root of the lag's ratio | 20% | | It swung. The door opened at each dip, and all who had been refused came at once |
| Cube root; the door is a number of seats, and wary after it has shut | 37%, 29% | 59% | The door shut on the burst's handshakes, which are over in 2 s |
| The door goes by the best budget of 4 s; lag aimed at 60 ms, cut at 110 | 28% | 45%, 49%, 80% | It cut for lag that would have passed |
| Aimed at 80 ms, cut at 160 | 72%, 39%; 100% and 87% of the earlier viewers kept their layer | 100%, 74%, 100%, 98% | A simulated shard admitted too many |
| **The fourth root, and skipping (below)** | 27%, 37%; 100% and 78% of the earlier viewers kept their layer | 100%, 100% | Past capacity, 267 and 49 viewers froze once for over 1 s. No promise was broken |

The wrong guess was that lag grows smoothly with load. It stays under 30 ms until the core is nine tenths busy, and passes 200 ms a tenth
later. A join also costs more than we had thought: at about 2.5 ms on this host, 90 a second take a quarter of the core.

## When a core slows suddenly

No budget helps in the 2 s before the next keyframe. So while a shard is behind, a picture that has waited 0.7 s gives up the rest of its
group, which saves work at once. One or two busy loops were put on the core of an edge with 600 viewers for 5 to 7 s, in five alternating pairs:

| | Runs that broke P6 | Viewers who froze for over 1 s |
|---|---|---|
| Send late | 3, with 131 to 630 violations | None |
| **Skip to the keyframe** | 0 | 0, 0, 38, 66, 137 |

## The reason that is given

An edge out of processor time said `full`, as the manual had it, and the lab called that false because seats were free. A new reason
would have been plainer, but released clients wait on `full`, and an older front door would pass an unknown reason on as status 400.
So `full` gained a `limit`. The lab holds `seats` to the old rule. It believes `processor` only if the operating system charged the edge
90% of cores that it had to itself, which is no counter of the server's.

## Who skips

Skipping fell on whoever was late, and that was the earlier viewers. A visit sends at most 128 kB, which is 146 ms of the top layers, so once
visits come less often than that it is exactly those on the top layers who fall behind. Newcomers on the lowest kept up.

Now a settled viewer who is to keep its layers goes first when it has a backlog. With 494 watching on one core and 806 more coming in 6 s:

| | Earlier viewers who froze for over 1 s, in each run |
|---|---|
| Before | 220 (and P6 broke once), 36, 25 |
| **Earlier viewers' backlogs first** | 3, 0, 30 |

The 30 froze mostly 10 s after the surge, in a run that got a quarter less out of its core than the one before. We did not trace them further.

**The first version made a starved core worse.** Against two busy loops, those who were passed over heard nothing for 600 ms, and 246 of 500
joined again; none had before. So no visit is passed over beyond 300 ms. The budget also fell too slowly, because the measured lag stops at 250 ms;
beyond 220 ms it now goes by what has really left. After that, 6 and 0 of the older 233 froze against two loops and one, where 16 and 1 did in the
release, and nobody moved. The host was faster by then, so that is weak evidence.

## A limit on the bitrate

A wait for `--max-mbit` shows as lag too, and was taken for the processor's: refusals named the wrong limit. An idle shard's lag is now the link's.
In `faults/overload-bitrate` the edges also admitted by the lowest layers while viewers were still on higher ones, and then sent 61 away.

| Change | Moves | Frozen |
|---|---|---|
| None | 27 | 20% |
| The door shuts while visits are held, and shedding waits for lowering to take hold | 40 | 9% |
| Overhead is averaged over 4 s, not 1 s; it had dipped between keyframes and let 19 more in | 0 | 4.0% |
| **Strain goes by the layers' rates, so that a keyframe is none** | 0 | 3.3% |

What is left is one keyframe for everyone, which takes 250 to 300 ms to leave a link that is three quarters full.

## Past capacity, traced

On a faster host the same test needs 1,140 viewers on one core, and 1,860 more in 6 s. A log of each budget shows two moments at which earlier viewers freeze:

- **The first two seconds of the surge.** The door goes by the best budget of 4 s, and lets in 300 a second while their handshakes take up to 40% of the core.
- **About 13 s later.** The cut was too deep, the lag falls to 30 ms, and layers are given back until it runs away again.

Keeping room for the surge, as the link does, and giving layers back only up to 35 ms of lag froze 388 and 162 earlier viewers, against 148 and 107 without. It was not kept.
In the first of those runs the core lost about half of its speed, so this says little either way.

Once joins no longer [asked for keyframes](full-link.md#every-join-asked-for-a-keyframe), 31 and 72 froze where 258 and 338 had in the runs between them. Later runs of that design froze 35, 148 and 107.

## The edge kept filling itself up

A longer log showed that the second moment comes again every 10 to 12 s, for as long as the overload lasts. Lag swings between a lull and each keyframe, by
a factor of three. Layers were given at every look and taken back only under strain, so the budget was in effect that of the best lull. It grew until the core was 99%
busy, and a backlog then forced a cut of a fifth. Our model of a shard had hidden this, as its lag followed the load at once. With a backlog and
keyframes in it, it falls behind 5 to 14 times a minute at any load above its capacity.

`faults/overload-processor` has 500 viewers on one core, and 1,500 more come in 5 s. Variants ran side by side on an idle machine, whose cores' speed still moved by up to a third.

| Design | Earlier viewers who froze for over 1 s, in each run | Cost in `tidewater` |
|---|---|---|
| Release 0.3.0 | 0, 169, 39, 12, 12, 0, 0, 21 | |
| Give by the worst lag of a group, in half steps towards 35 ms | 0, 1, 1, 0, 3, 37, 0, 0 | |
| That, and keep room for the rest of a surge, as the link does | 0, 0, 0, 1, 0, 0, 0, 7 | The door's margin fell from 10–13% to 1–4%, and senders were asked for twice the keyframes |
| The first only once the door has been shut; the room is kept, but not made by lowering (`a99ac10`) | 0, 0, 1, 0, 0, 0, 26, 1, 36, against 134, 12, 9, 43, 10, 1, 80, 0, 34 | On a slow host 2% never had their layers back: a shut door kept itself shut |
| **The first only if not all can have their layers; the door is cautious only once it has been shut** | 1, 15, 0, 0, 4, 0, 27, 18, 0, against 13, 4, 2, 62, 4, 0, 12, 20, 0 | 100% clean twice. A third run was void, on a stalling host, and 79% clean |

The last is the weakest of the four here, and is kept because the others tax an edge that is merely full. In the model it falls behind only if the load is within 2% of
the capacity. Its nine runs left 69, 81, 89 and six times over 99% of the earlier viewers clean; the release's left 88, 96, 97, 98, 98 and four times over 99%.
Viewers were frozen for a median 2.6% of the time, against 5.4%. The three misses were not traced. In two traced runs of an earlier variant, earlier
viewers were lowered because the core had slowed by up to a quarter after the door had shut.

| Also tried | Outcome |
|---|---|
| Newcomers' handshakes at a third of the pace from 35 ms of lag | More were admitted before the lag showed, and no fewer froze |
| Lowered viewers go first too, once they are 300 ms behind | 29, 7, 0, 18, 71, 0 froze, against 0, 2, 0, 0, 0, 0 |
| The door counts newcomers at their middle layers | 42 were refused in one of three runs of `tidewater` |
| All get their layers only if the worst lag of a group allows it | In the model it lowered 15% of the viewers at 95% of the capacity |

**What is left is the core's own speed.** An edge that has filled a core and then loses a fifth of it must lower earlier viewers, and some of those freeze until
their keyframe. Only `--seats` can keep that much in hand.

After that and [the brake](shared-bottleneck.md#alibis), three alternating pairs of `tidewater` gave 803, 881 and 846 viewers a core, against the release's 768, 844 and 796. All were over 99.9% clean.
The added delay's p99 was 101, 147 and 102 ms, against 108, 93 and 124, so neither build reliably meets its 100 ms.
