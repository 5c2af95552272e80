# One order for every shortage

**Problem.** An edge had two answers to a want of bits or of processor time: lower the newest viewers to the bottom, and end their sessions. Three bursts of 5 s ended 59 sessions among 108 viewers.
Nothing called `Cursor.Thin`. Viewers who failed over were held to a quarter more than the seats, and to 5% more than the path, however much the others could give up.

`overload/shortage.go` now lists the steps in their order. Figures are from the simulation unless they say otherwise.

## Dropping frames

The edge forecasts its queue a second ahead, from the present wait and the layers' rates of the last half second. It takes the least thinning that keeps that within 60 ms of a keyframe's usual wait.
So it starts as a burst begins, and not once the queue is long, and it stops as soon as lower layers will drain the rest.

## Lowering alike

Viewers go down one layer at a time, in three standings: those who had settled before the shortage or have failed over, those who settled since, and newcomers.
One standing for all would let a crowd that was admitted on the lowest layer take the earlier viewers' layers ten seconds later. That is what `--when-full lower` asks for, and it is implemented as just that: nobody ever settles.

Newcomers are still raised one after the other, as far as each fits. Raising them alike failed `TestAWrongLimitRisesThoughAllLinksHaveQueuesOfTheirOwn`, which depends on its seeds:
with a tenth of the trains timed, five of six seeds fail with either order, and did before. That is the estimate of the path, and remains.

**Cost.** The same saving touches more viewers. A core that loses 30% lowers 531 of 800 in the controller's model, where it lowered under 480.

## Passing the excess on

With links 91% full, the scenario `link` had 98.86% clean viewers in one run: doors had left the edges 8% apart, and three newcomers stayed low beside an edge with room.
Evening out did not help. It moves only viewers who have moved before, and does not count the last sixth of another edge's seats.
An edge with a stated bitrate now hands just its excess to backups, which need no request of the client. A backup counts its room for them by the layers that its viewers want, and no longer by their lowest.
`uneven-links-even-out` fails 4 seeds of 4 without that, and none of 16 with it. One later run of `link` had 132 clean viewers for each Gbit/s, with 91.7% in use and a delay p99 of 102 ms. Its edges were lowered for only 2 s, so it may not have needed this.

## A burst or a shrunken link?

| Option | Verdict |
|---|---|
| Wait 10 s before any shedding | No. A link that has shrunk would freeze everyone for that long |
| Freeze a track's mean while its rise meter is on | No. That meter ignores rises of under 20%, and a full link has 4% to spare |
| Each viewer keeps the usual rate of its lowest layers, which falls at once and rises only while the audience fits | Chosen. If the usual rates fit, the shortage is the sender's, whatever crowd has come or gone |

The 10 s are counted on the rates of the moment. The viewers' demand is a mean that stays above the mark for about 15 s after a doubling, so a clock on that would end sessions after the burst.
For the processor, a rise must add a tenth of the load, since a core that slows passes through the same band.

In a burst nobody is held back as surplus. All fall behind together, and each gives up its group as its own frames pass their deadline. That shortens the queue for the rest, so viewers take turns without a rule for it.

**A wrong guess.** After a lasting rise, the first version shed the right number, and then took one or two back as viewers who were failing over, because the mean was still 8% behind. Four seeds of ten stuttered on. Room is now counted with what the mean has yet to gain.

## Viewers who fail over

They begin at a keyframe, and the others are lowered at that keyframe or the next. So they may book the others' higher layers, up to the load of 1.43 that all can share for one group within 0.6 s.

A seat now stands for the traffic of one viewer on the layers that it asked for. Beyond a quarter more viewers than seats, layers are lowered to keep to that traffic, up to three viewers a seat.
Lifting the limit without lowering was not chosen, since operators give `--seats` in place of a path that they do not know.

## Results

| Schedule | Before | After |
|---|---|---|
| `scene-cut`: two bursts of 1.5 to 2.5 times, for 3 to 9 s | 4 to 9 of about 21 viewers were sent away, and some had no video for 17 to 22 s | None. The worst gap is 0.3 to 1.3 s, and 73 to 89% of the frames are shown |
| Real processes: 109 viewers at 79% of the link, and three doublings of 5 s | 59 sessions ended | None. The longest gap is 0.7 s at the median and 1.0 s at worst, in one run |
| `scene-cut-is-thinned`: 1.3 to 1.4 times for 8 s, with 30% disposable | 1 to 4 were sent away | None. The worst gap is 0.17 to 0.25 s |
| `when-full-lower`: about 33 viewers at a link for 10 | About 9 watch | All do |
| `movers-fit-seats-on-lower-layers`: one of two full edges dies | Three quarters of its viewers lose their sessions | None |
| `movers-fit-a-link-on-lower-layers` | One viewer asked again in 4 seeds | None |
| `one-busy-neighbour` | About 20 of 90 asked again | None |

Each schedule has four seeds or more. The two bursts' "before" includes viewers whom the old marks had refused.

## A true `full` for the processor

`tidewater` ran with 8,500 viewers on 32 Zen 3 cores, three times alternating with 1483a7da. Each broke P4 in one run: from some moment, the judge no longer took the refusals as an answer. Those runs' records were not kept, so the cause is inferred.
The judge believes `full` from 90% of a core. But layers were raised only to 88%, while newcomers stayed shut out by what the lowered viewers had been promised. An edge thus sat just under the judge's mark after a takeover, as one on four cores did for 2 s.
While it refuses for the processor, an edge now raises layers to 93%. In the controller's model it refused at 85.7% before.

The schedule `cores-are-outrun` has that shape, and did not show it in 16 seeds with the lab's rule added. Its first form showed [another fault](bugs/busy-calls-starve-handshakes.md).
