# Home edges

## The problem

[Subscriptions](subscriptions.md) let an edge take only what its viewers watch. But doors seated a viewer on any edge, and each session got any two backups.
A stream with ten viewers reached most of a fleet of 16 edges. With 36 streams of 7.8 Mbit/s and 48 viewers, one relay sent 2,062 Mbit/s.

An audience that fits one edge must reach three at most. There are hundreds of doors and no master, and a stream may go from nothing to 15% of the seats in 10 s.

## The design

- **Homes are computed, not looked up.** Rendezvous hashing of the audience's name picks one edge of each zone. That edge and the next two on the zone's ring are a *group*. The three after those are its substitutes.
- **Viewers go to all three.** A session needs two backups, so three edges carry the stream anyway. Seating on the emptiest of them costs nothing, evens out the edges, triples the first second's room in a surge, and moves only a third of the audience at a death.
- **A home is only a tie-breaker.** A door still ranks edges by room, zone and health first, and an edge ranks its backups likewise. So no rule on refusals or on failures had to change.
- **Credits need no new rule.** An offer waits in its home's line as it would in any. A home whose line is older than 0.2 s loses its rank, and so do all once four nodes have been asked.
- **The tree adds up sizes.** They are in shares of an edge, since edges differ. An audience has a group for each 0.7 edges.
- **A session goes with its least watched stream,** so one of 30 languages stays on three edges although the game is on all. A broadcast of up to 8 streams shares one name for hashing.
  Otherwise `game` and `cam1,game` would put the game on six edges.

## Options that were not built

| Option | Why not |
|---|---|
| Doors learn which edges have a stream | 2,000 streams by 1,000 edges is too much to send to every door, and the first viewers at different doors would race |
| The three highest by rendezvous hashing | By estimate an edge of a 100-edge fleet with 2,000 streams would have pacts with 70 others, at ten calls a second each, and could not be in touch with them beforehand. Neighbours on a ring are ten at most |
| One long arc of the ring for a large audience | It would fill all the homes and substitutes of the small audiences inside it |
| Overflow by load alone, with no sizes | A large audience would fill its edges to the limit, and push every small one there onto a fourth edge |
| Edges tell doors the size in their replies | In a large fleet each door sees few offers, so each would have to overshoot once to learn |

## Wrong guesses

| The first version | What showed it | Now |
|---|---|---|
| An audience got a second group as soon as it exceeded one edge | A dead edge's viewers were counted there and at their backups for 0.1 s. An audience of 59 on edges of 60 seats reached five or six, in 3 of 4 seeds | The second group comes at 1.4 edges, and a count lapses after 0.3 s |
| Every tier held a total for 2 s and passed that on | The holds added up, and a stream outlasted its crowd by over 8 s | Only doors use the held total |
| A stream was sent to every edge of a zone that its groups filled | By reasoning: a zone of three edges would take every large stream of a fleet of 1,000 | It must fill the fleet |
| A door asked a second edge after 250 ms, as for any offer | An offer for a stream whose origin had just died went to five or six edges, which all fetched it | The door asks a silent home for its load, and waits while that answers |
| A large audience's groups could overlap | In `tournament` the busiest of 14 edges was 127% above the mean, and a small audience needed a substitute as its backup | They are disjoint |
| A door compared all of an audience's homes | The model of 400 edges took 48 s for 18,000 joins | Three groups at random: 2 s |

## Measurements

| What | Result |
|---|---|
| The 36 streams above, on real processes, one run | The relay sends 499 Mbit/s, where it sent 2,062, and takes 137, where it took 191 |
| `Schedules/tournament-packs`: 8 to 14 edges, 12 audiences of up to one edge | None reaches a fourth edge, before or after a death, in 10 seeds |
| `Schedules/tournament-surge`: 24 to 40 edges, 15 to 20% of the seats in 2 or 10 s | Every viewer has a picture in 3 s, in 10 seeds |
| The model of doors: 400 edges of 1,000 seats, 400 doors, 6,000 joins a second for 3 s, sizes a second late | All are seated within 1 s, with 1.26 offers each. The model has no limit on joins a second |

## Limits

- [Two homes that fail together](bugs/two-home-edges-fail.md) leave all their sessions to the third. Where that could not carry them, stock viewers put the stream on more edges.
- Sizes are of the whole fleet, and groups are for each zone. An audience that is shared evenly by three zones is on three times the edges that it needs, once it is over 1.4 edges.
- An edge that directly follows another of its machine on the ring is home to about a third as many audiences.
- A viewer is not moved when its audience's homes change, so a failed edge's substitute keeps the stream until its sessions end.

**Review.** A model reviewer who did not write the change read `evensOut` in the lab's judge. It is looser than before: any viewer who has stayed for 20 s may be handed to an edge with fewer viewers. The gap must still be within 0.5 s. That change came without a test in `lab/check`.
