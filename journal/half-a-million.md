# The event, the breadth test and a lost zone, on many machines

[The last runs at this size](four-hundred-thousand.md) were of da37bc4a. Since then the edge's sender, the backups, the doors' subsets and the choice of relays have all changed.

## The questions

1. Do 500,000 viewers in three zones keep every promise when the zone of the active origin falls silent, and when it wakes? 167,000 sessions then move at once, over real delays,
   and nine arbiters decide the pacts of 80 edges. One machine holds about 20,000 thin viewers and a dozen edges. It cannot show that rush, or doors that each know only some of the edges.
2. Does `scale/breadth` pass with 400,000, now that backups come in fixed pairs? It broke promises 13 times, each at one viewer in 30,000, so a smaller run proves nothing.
3. Does `scale/event` pass with 400,000, now that an edge asks its standby relay early?

Each is rehearsed in namespaces on one machine. A pilot on about twenty machines then checks the build and the commands, and measures what a machine carries, so that the large runs have the fewest machines that will do.

## The rule on stolen time, fixed before any run

`spillway-lab fit` keeps all of a machine's cores busy for 10 s. A machine whose host takes over 5% of that time gets no part in the run, and a spare takes its place.
The test comes before each run. Every machine that it leaves out is listed below, and no machine is left out of a run's results.
The earlier runs gave the figure: the two guests that voided runs had lost 8% and 29% beforehand, and no other guest's lag was over the limit.

The lab's viewers already take their packets' arrival times from the kernel. The limit of 300 ms on the lab's own lag stays, since a late viewer also sends its feedback late.

## The layout of `scale/zone`

A guest passes about 90,000 packets a second, and a thin viewer makes 21. If doors seated viewers anywhere in their zone, 250 guests would each pass 84,000 before any fault.
So each viewer asks by name for the edge on its own machine (`layout: {beside: true}`), and only failovers and moves cross the network. That leaves the doors' own placement out of the test, apart from those who ask again.
The zone's processes are stopped and not killed, so that no closed port tells anybody, and they wake with their old state.

## The pilots

The guests were Zen 3, on hosts that were far busier than before.

| Pilot | Build | Verdict |
|---|---|---|
| `zone`, 37,500 viewers on 18 edges of 4 cores; round trips of 60, 90 and 40 ms | 441912ee | Void. Hosts stole up to 2.4 of a guest's 4 cores throughout, although `fit` had found under 3% on those guests |
| The same with `--awake` | 441912ee | **Passed**, with 99.86% clean. The gap at the zone's loss was 2.6 s at p99 and 3.2 s at most |
| `event`, 8,080 viewers on 4 machines, with `--awake` | 441912ee | Void: one host stole 1.6 of 8 cores, and 4.3 at worst. `fit` had found 2.5% |

The pilots had no spares, so each included a guest that `fit` would have left out.

**Most stolen time was the wait of a halted core for its host.** That is why a guest that only spins sees none. On twelve guests, `spillway-lab speed` lost 0.2 to 12.3 core-seconds of about 80,
and 0.1 to 0.4 with a process of the lowest priority spinning on each core. `--awake` does that. It also explains speeds of 31 and 33 on guests whose speed is 12: the time stolen in the idle seconds was taken off the busy ones.

## The large runs

| Run | Build | Left out by `fit` | Verdict | Core-hours |
|---|---|---|---|---|
| `zone`, 500,000 | 441912ee | 13 of 255: 5.1, 5.3, 5.4, 5.5, 6.2, 6.7, 7.1, 7.8, 10.5, 12.2, 12.6, 14.1 and 26.4% | None. The first machine had not finished after 400 s, and the machines were given up before its files had been copied. That was our mistake | 180 |
| `zone`, 500,000 on 225 edges | 31852621 | 24 of 255: 5.1, 5.3, 5.5, 5.6, 5.7, 6.1, 6.6, 6.7, 6.7, 6.8, 7.3, 7.8, 8.6, 9.1, 9.1, 9.5, 9.5, 9.7, 9.7, 12.7, 15.4, 17.2, 19.1 and 20.2% | **Collapsed** at the zone's loss, and did not recover. Shards lagged by seconds, so it is void too | 127 |
| `breadth`, 400,000 on 79 edges | d4fe971b | 11 of 109: 6.1, 6.9, 7.6, 7.7, 8.3, 8.9, 11.5, 12.0, 13.8, 21.2 and 33.2%. That was one more than there were spares | **Collapsed** from 66 s on. Void, with 0.60% clean | 68 |

Both had `--awake`. The 459 nodes of the first knew each other 6 s after their start.

### How they collapsed

Both went the same way, and the guests' network set it off.

1. A machine's tunnel fills. In `breadth` those of the edges with visitors did, at the end of the surge. In `zone`, hosts stole up to half of a few guests, and the slowed edges had no time to spare, since 48 pacts cost an edge 0.4 cores and 4,000 packets a second here.
2. Its edge is rightly found degraded, and hands its viewers over. In this layout that moves them from loopback onto the tunnels, which it does not in a real fleet. 74 edges of `zone` were degraded at some time. In `breadth`, a typical machine went from 30,000 packets a second to over 100,000 within 10 s.
3. Calls are now late everywhere, so leases lapse, and edges that are well stop sending. Backups take them for dead: the logs have 4,270 takeovers in `zone`, and 5,401 in `breadth`.
4. Backups that had won sessions ended them, for want of processor time, a feed or a turn. Stock players then stayed dark although their first edge was alive.
5. Two thirds of the audience are our own clients, who ask again after 1.25 s of silence. They also ask other machines' doors, and keep the tunnels full. A door went from 0.1 cores to about 1.

The first two steps belong to the test bed, but a real link can fill too, and the last three are the product's. The earlier `breadth` ran on Zen 5 guests, and before edges could be degraded. We did not run that build on these guests, so we cannot say which change matters more.

| Finding | Outcome |
|---|---|
| Our clients showed frames twice after a drain that a backup had overtaken | [Fixed](bugs/backup-plays-past-a-drain.md) |
| A lost packet nearly always cost a lease | [Late calls are nudged](nudges.md) |
| The judge took minutes over a collapse, which is probably why the first run gave no verdict | It now stops weighing a refusal once it has seen room |

Every other flaw in `breadth` but three, which one client had, was on a witness's wire. Those that we looked at had crossed a tunnel, or were the jump of an edge that had taken a session over from itself.

**The next question.** Does `zone` hold once a late call ends no session, and on guests of 6 cores, where a slowed edge and the tunnel each have time to spare? The pilot had that time with 4, since its edges had a third as many pacts.

### The third run of `zone`

It ran dea63bf6 on 241 edges, and cost 185 core-hours. `fit` left out 8 of 255 guests: 5.1, 7.2, 7.4, 9.7, 9.8, 23.7, 26.9 and 27.3%.
**It did not collapse, but it is void and broke promises.** Three shards lagged, by 565 to 861 ms. 96.50% were clean, nobody was refused, and every flaw was on a witness's wire. The gap at the loss was 4.6 s at p99.
The violations were P1 379, P2 2, P4 65, P5 1,382, P6 345 and P7 27.

| Finding | Outcome |
|---|---|
| 1,351 of the P5 violations were all the stock players of two edges, which [the lab had failed to pause](bugs/slowed-node-escapes-a-pause.md) | The lab is fixed. It also shows [a known defect](bugs/backup-and-arbiter-fail-together.md) at its worst: an edge that outlives the rest of its zone loses its stock players |
| Two seconds after the zone woke, 13 edges of the others were degraded at once, and handed over 40,000 viewers. Witnesses who then crossed a tunnel lost packets | [Traced, and fixed in simulation](bugs/waking-zone-freezes-the-others.md) |
| Five edges were degraded as they took the lost zone's viewers | Not traced. Some edges were being slowed on purpose |

**The next question** was whether the same run passes with the lab's fix, and with the recalls of the returned edges paced.

### The fourth run of `zone`

It ran 88b2b4cf, and cost 189 core-hours. The hosts were busier: `fit` left out 41 of 255 guests, which had lost 5.1 to 29.8%. That left 208 edges, with 2,400 viewers each.
**It was void, and worse.** At least twenty shards lagged, one by 5.5 s, and that one gave up. 75.10% were clean, and the gap at the loss was 4.3 s at p99.
The violations were P1 4,792, P2 155, P4 3,906, P5 3,935, P6 43,327 and P7 221. Every flaw on record was on a witness's wire, and none at a decoder. It did not collapse.
27 edges were degraded two seconds after the zone woke, so the pacing had not helped, and we took it out again.

## What these runs do not show

A model who did not write the scenario checked it. No witness sits in the lost zone, so those migrations are judged at the decoder and by their SRTP indexes, but not on the wire. The edges' seats are 28% full.
A record holds neither the zones' delays nor `--awake`.

## The event at full size

**The questions.** Does `scale/event` pass with 400,000 on this release? And where does its time go: how long does each phase take on half, 90% and all of the machines, and what do they do meanwhile?
One machine holds 2% of that audience, and has no slowest machine.

The machine time that is left pays for one run of about 200 core-hours, so `zone` and `breadth` are not run again. A pilot of six small guests checks the commands.
The run has 256 guests: 2 for origins, 50 of 2 cores for relays, and 204 of 8 cores. `fit` leaves out what it leaves out, and nothing replaces those.
If fewer than 180 of the large ones remain, the audience is 2,200 for each that does. The rule was fixed before the run.

`fit` left out 4 small guests, with 6.4, 8.0, 12.2 and 39.8% stolen, and 38 large ones: 5.1, 5.3, 5.3, 5.5, 5.5, 5.6, 5.6, 5.9, 6.2, 6.2, 6.2, 7.1, 7.5, 7.5, 8.0, 8.1, 8.2, 8.5, 8.8, 8.8, 9.0, 9.0, 10.0, 11.2, 11.2, 11.3, 11.3, 11.3, 12.1, 13.1, 13.2, 14.8, 15.5, 20.2, 20.2, 20.3, 21.0 and 28.7%.
So the run had 365,200 viewers. There was no time for `--measure-speed`. **It was void, and failed.** [where-the-time-goes.md](where-the-time-goes.md) has its figures and findings.
