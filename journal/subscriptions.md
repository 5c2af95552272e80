# A stream goes only where it is watched

## The problem

Every node took every stream. With 200 small streams an edge with no viewer took 309 Mbit/s, and a fleet stopped at 256 streams.

## The design

A node knows a stream in one of three ways.

| | It gets | Who |
|---|---|---|
| Listed | One entry when the stream begins, changes or ends | Every relay and edge |
| Followed | Its offer in every beat, without chunks (a *bare* feed) | The senior trunks, which arbitrate between senders; or every child of an origin that has none |
| Carried | Offers and chunks | Nodes that subscribe to it |

- **Subscriptions are whole state.** Every report names the streams that the child wants, so a lost report or a restarted parent needs no rule. A relay wants what its children want,
  standbys included, so a standby relay has an edge's streams when the edge needs them.
- **The directory is a numbered log.** A child acknowledges the last change that it has without a gap, and the parent sends what follows. An edge says `not-live` only while its copy is complete.
- **Elections keep their rules.** An origin asks its arbiters about the streams that are contested, and hears of the others once a second.
- **No tier carries everything.** A trunk subscribes like any relay. A stream that nobody watches does not leave its origin, and each zone has a trunk for every 256 live streams.
- **A small fleet still carries everything.** Origins count the live streams, and say in their beats when there are more than 8. Up to there the cost is bounded, and no viewer ever waits for a fetch.
- **A large audience goes everywhere.** Otherwise a restarted edge would be ready before it had the final. Popularity goes by viewers, not by subscriptions, since backups and prefetching would keep those up.
- **Health** compared the numbers of streams that nodes get. With subscriptions it compares how many wanted streams they miss that another node has.
- **A new subscription has 2 s to arrive** before it counts against a node or its relay. Otherwise one slow fetch of a side match would make a relay unfed, and move the final's edges.

## Options that were not built

| Option | Why not |
|---|---|
| A directory of offers that are repeated in turn | About 0.6 Mbit/s on each of an edge's two links for a 3 s cycle, and a child never knows that it has all |
| Asking upstream for each unknown name, with no directory | Lists of streams need one anyway, and made-up names would travel to the origins |
| Branches choose a trunk for each stream | By estimate no better than more trunks until a zone has far more relays than trunks, and it needs a second way of choosing parents |
| No threshold of 8 | A small fleet's new edge would make its first viewers wait, to save at most 8 streams' bitrate |

## Wrong guesses

| The first version | What showed it | Now |
|---|---|---|
| A parent counted as fed only once its directory was copied | A cold edge took 0.8 s to copy 2,000 entries, fell back on the origins meanwhile, and moved 92 Mbit/s | Only `not-live` waits for the directory, and a full batch is acknowledged at once: 0.69 Mbit/s over the first 2 s |
| Every child of an origin arbitrated, and reported every stream ten times a second | Control traffic grew with streams times origins (below) | Senior trunks only, and once a second unless asked |
| Subscriptions went only in reports | A woken edge counted as fed by a first beat with no offers, and served a frame 8 s old. Losing every trunk stalled for 1.34 s | The Hello names the streams too |
| An edge that reached any origin stayed fed | Edges without relays got past an origin's limit: 58 where 48 fit | It is unfed if it gets none of the streams that it wants and others have |
| Arbiters' word once a second was enough for health | A lone viewer whose relays lost the origin waited up to 5.6 s | The origin asks when a carrier loses the stream: at most 4.7 s, with a 2 s group |
| Backups subscribed at the next poll, within 0.5 s | A drain just after a backup was chosen left a gap of 0.36 s | They subscribe at once |

`treesim -selective` runs the whole suite as if the fleet had many streams, and found the third and fourth.

## Measurements

Real processes on 8 cores of a busy machine, one run each, so they are sizes and not speeds.

| Fleet | Result |
|---|---|
| 200 streams of 1.15 Mbit/s, 200 viewers by Zipf's law on two edges | The idle edge takes under 0.05 Mbit/s. It was 309 |
| 36 streams of 7.8 Mbit/s, one relay, 16 edges, 48 viewers | The relay takes 139 Mbit/s and sends 819, on 39% of a core, and no viewer freezes. That was without backups. With them it takes 191 and sends 2,062, on 76%, still with no freeze |
| 2,000 thin streams, 4 origins, 2 relays, every stream reported at full rate | A relay takes 34 Mbit/s and sends 60, on 45% of a core. Origins refused 100 senders for want of processor time |
| The same with uncontested streams once a second, and bare offers ten times a second | 21 and 13 Mbit/s, on 31% of a core. No sender is refused, and no viewer is harmed when a relay is killed. The idle edge takes 0.1 Mbit/s |

A relay that feeds 100 edges with four streams took 72% of a core (68 to 76) before the split and subscriptions, and 69% (62 to 77) after, in three alternating runs.

In virtual time, the first viewer of an 8 Mbit/s stream, 150 ms from its origin, has its edge caught up in 260 to 330 ms. With 32 streams that every zone watches, two trunks a zone carry all 32, and eight at most 21.

## Spreading edges over relays

Each beat says how many children the relay feeds. A child moves to its standby if that feeds at least three fewer, after a random wait that keeps a crowd from overshooting.
Within 18 s of a start, the busiest relay had 15 of 30 children on 2 relays, 11 of 60 on 6, and 10 of 102 on 12.

A first version moved at a difference of two, and back to the hashed choice at a difference of one. It reached 10 and 9 on the last two, but took 114 moves where this takes 75, and had not settled after 26 s.
Having every edge compute one assignment from gossip was not tried: one edge coming or going would move others.

## What followed

[Home edges](home-edges.md) replaced the rule for large audiences. [A whole tournament](tournament.md) has what 2,000 streams showed, and what is left.
