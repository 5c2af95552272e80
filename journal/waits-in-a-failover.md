# The waits in a failover

**The problem.** A failover mostly waits. These are the gaps of 14ed9b3f at full size, in one run each, as the median and the 99th percentile.

| Fault | `scale/event`, 368,280 viewers | `scale/breadth`, 400,000 | Floor | Aim |
|---|---|---|---|---|
| Two edges are killed | 1.63; 1.71 s | 2.53 s at the median | The term of 1 s, a frame and two round trips | 1.4 s |
| Two more restart 3 s later | 1.70; 3.30 s | 1.5 s at the median | The same | 1.4 s |
| Eight fall silent | 1.70; 2.11 s | 1.5 s at the median | The same | 1.4 s |
| The origin is killed | 0.78; 1.04 s | 0.90 s at the 99th | 0.1 s | 0.7 s |

The timelines below are from those records, and from a simulation of both fleets: ten busy edges in zones of two with 60 frames a second (*event*), or in zones of one with 10 (*breadth*), under ten relays in two tiers.

## An edge dies

| After the death | Wait | What it protects | Now |
|---|---|---|---|
| 0.60 to 0.85 s | A few clients ask a door again, are seated, and have the sender asked for a keyframe | Nothing: no backup can use that keyframe | The origin saves the request |
| 0.90 to 1.00 s | The term ends, at each backup by its last renewal | Order, and late calls | The same |
| 0.95 or 1.07 s | The backups claim their pacts, after a closed connection or a silence | A short pause moves nobody | The same |
| Up to 0.25 s more | One backup seats 930 sessions: 120 ms of work, and 39 pauses of 2 ms | The path, from their first packets | The pauses include the work |
| 1.26 to 1.36 s | The backups ask, 363 ms after their terms | Other backups, whose terms end later | The origin asks 50 ms after the last term |
| Up to 0.4 s more | The gate waits for a periodic keyframe | The audience, from a second keyframe | 0.15 s |
| **Up to 2 s more** | The request has been spent since the first row, so they wait for the next periodic keyframe | P3 | Only if it was spent before the death |

The last row made every gap of 2.5 to 3.3 s in the records. The requests were spent 0.44 to 0.85 s after the deaths. [The earlier fix](bugs/backups-miss-a-movers-keyframe.md) ordered the backups among themselves, and they were not the ones that asked too early.

| Who else asked | Change |
|---|---|
| A dead edge's own newcomers, and those with the least stagger | A backup tells the tree when a long term ends, as soon as the owner's connection closes or half of the term has passed in silence. The gate waits for the latest such end |
| Probably the first viewers of an edge that had just restarted. With one keyframe it knew of no beat, so every rise of a layer asked. The records do not name who asks | A rise there waits until a frequent keyframe is overdue |
| Probably a shard that looked at the cache just before a keyframe came. Requests left 25 to 35 ms behind periodic keyframes | The edge drops a request if it has read a keyframe in the same step |

A saved request goes at the latest 2.25 s after it was first wanted, which is what the gate's window could cost it anyway. It does not wait for one failure after another either, so an edge that keeps doubting its owners delays a request by about 0.75 s, or 1.25 s if their connections close.
Short terms are left as they were. Beats say whether the origins heed this, so under a node of 0.8.0 a backup keeps its wait of 363 ms.

An edge knows of a new frame only that it follows the origin's last beat, and each relay held that beat for up to 50 ms. So the request first waited 150 ms beyond the term. Relays now pass beats on at once as a term ends.

| Simulated gap: median; p99 | Event | Breadth |
|---|---|---|
| Two edges fall silent, in 12 seeds: before | 1.38; 2.08 s | 1.42; 1.83 s |
| With the request saved | 1.13; 2.08 s | 1.23; 1.38 s |
| Two are killed in a surge, in 12 seeds: before | 1.37; 2.61 s | 1.49; 2.12 s |
| With the request saved | 1.19; 1.31 s | 1.35; 1.73 s |
| One is killed in a surge, in 16 seeds: with the request saved | 1.18; 1.30 s | 1.31; 1.49 s |
| And beats passed on at once | 1.14; 1.22 s | 1.23; 1.40 s |
| Another 3 s later, with both | 1.17; 1.53 s | 1.29; 1.68 s |

In these rows a backup still waited 130 ms after its own term. The 2.08 s is one seed in which both edges of a zone stood still, so that the second backups [outwaited the first](../docs/contributing/backups.md#zones).
The two changes for who else asked, and the takeovers' pauses, were not measured by themselves.

## The origin is killed

| After the death | Wait | What it protects | Now |
|---|---|---|---|
| 0.33 to 0.42 s | The sender has had no report for 0.4 s | A short pause moves no sender | After 0.2 s it asks three doors for its session. One that is refused by the origin's machine says so at once, and one that waits for a paused origin says nothing |
| 10 to 110 ms more | The offer and the handshake | | The question has opened the door's connection |
| Up to a frame | The next picture is a keyframe | | The same |
| 100 ms | Viewers wait for the new publication's layers | Nobody drops to the first layer that comes | Only while an offered layer is missing |
| A call | The backups are told of the change | Order | The same. It ran beside the last row |
| 0.1 to 0.4 s at full size | Every viewer is sent a keyframe of every stream at once | | The same |

| Simulated gap in 12 seeds: median; p99 | Event | Breadth |
|---|---|---|
| Before | 497; 559 ms | 614; 797 ms |
| No wait for layers that have come | 414; 472 ms | 523; 729 ms |
| And the question to the doors | 215; 270 ms | 322; 477 ms |

The publish page still waits for 0.6 s, and stock encoders for as long as they did.

## A relay dies

A branch left its trunk after 250 ms of silence, at its next beat, and then fetched what it had missed. An edge asked its standby once that had led for 100 ms, which it learnt from beats 100 ms apart.
The 250 ms keep a stall from moving anybody, but the standby can feed a node before it moves. It now does so after 75 ms without a chunk or a beat.

| Simulated gap in 12 seeds: p90; p99 | Event | Breadth, whose frames are 100 ms apart |
|---|---|---|
| Before | 188; 254 ms | 307; 341 ms |
| After | 108; 130 ms | 158; 194 ms |

**Cost.** A relay that stands still for 75 ms has its children fed twice, for that time and 100 ms more.

## On real processes

A quiet machine of 32 cores (Zen 3) ran 3,200 viewers of the event's streams on eight edges of one shard, under eight relays. In `spillway-lab run`, an edge was killed at 17 s, in a surge, and came back at 19 s. Another restarted at 20 s, and a third was paused at 25.5 s.
The busiest relay died at 30 s, and the origin at 34 s. The builds ran alternately, three times each, with all the changes together.

| Gap, as the range of three runs | Median: before | After | p99: before | After |
|---|---|---|---|---|
| The kill | 1.55 to 1.58 s | 1.13 to 1.24 s | 1.62 to 1.65 s | 1.18 to 1.35 s |
| The restart | 1.57 to 3.10 s | 1.12 to 1.26 s | 1.64 to 3.19 s | 1.18 to 1.44 s |
| The pause | 1.57 to 1.58 s | 1.15 to 1.27 s | 2.12 to 2.16 s | 1.92 to 2.36 s |
| The relay and the origin, which the judge took together | 0.50 to 0.54 s | Under 0.32 s | 0.59 to 0.63 s | Up to 0.37 s |

The senders had 13 to 14 requests before, and 9 to 12 after. The witnesses' longest stall at the last two faults fell from 580 to 632 ms to 249 to 326 ms.
No run passed: 93% were clean with either build, probably since the third edge had viewers of the first two, who so froze twice. One or two viewers broke P5 at the pause, in all three runs before and in one after. The other promises were kept. In one run after, one viewer's gap at the kill lasted to the end, which was not traced.

## Not built

| Option | Why not |
|---|---|
| Claim a closed connection's pact early, and seat the sessions during the term | They could enter no new pact until 300 ms before its end, so a backup's death meanwhile would lose them. The seating now about ends as the keyframe comes |
| Guard every keyframe under a long term, so that a backup can use one from within it | A call that is 400 ms late would hold up every keyframe |
| Have only the clients that ask again wait for the term | It leaves all other requests, and the first of the records' came 0.44 s after the death |
| Take an ICMP error for the origin's end | It would gain up to 0.2 s more. It needs a connected socket for each candidate, and the simulation has no ICMP |
| Let senders move after 0.2 s of any silence | A host that stalls an origin for that long would cost the audience a keyframe |

**Wrong guesses.** The gate at first counted a request as wanted since the publication began, because an origin always wants the layers that a sender lacks. The bound of 2.25 s then let every request through.
The edge at first dropped every request within 20 ms after a keyframe, also in the runs on real processes. Two tests of permits, which ask once just after one, then got no other.

## What stands in the way

- **A request that was spent in the 1.2 s before a death** still costs its viewers up to 1.2 s more. [P3 leaves no other](bugs/failover-waits-behind-a-request.md).
- **The pause's 99th percentile above** has not moved, and was not traced. That edge held migrated sessions, and two of its backups had just restarted. A simulation of those faults with 64 viewers had no gap over 1.1 s.
- **The origin's death at full size** is now mostly the keyframes that all viewers get at once. In the event's records, the last stream's came 0.3 s after its sender's at the median, and 0.6 s at the 99th percentile, of which this removes 0.1 s.
- **A relay's death** costs a missed beat and the wait for the node's own, which is up to 125 ms. Only `--both-relays` reaches the floor.

## At full size, and a second reading

In [the event with 400,000 viewers](the-event-at-400000.md#the-second-run), an edge's death cost 1.25 s at the median and 1.50 s at p99, and the origin's 0.52 s at p99.

A model tester who had not written these changes ran nine small fleets with faults, five of them with nodes of 0.8.0, and saw no flawed frame and no request too soon. It found three weaknesses by reading. None was reproduced or mended.

- A door that has just restarted says `unavailable` at once of an origin that it does not know yet. A sender may then leave a healthy origin after 0.2 s of silence, in place of 0.4.
- A backup of 0.8.0 does not say when a term ends, and a new one now asks without waiting for it. The old one's viewers can then miss that keyframe.
- With over 16 zones, a spare arbiter that has died seems alive for up to 20 s, and can be put on a new panel until the first call fails.
