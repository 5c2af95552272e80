# One controller for overload

Code: `internal/edge/overload`, fed by `edge/governor.go` and `transport/meter.go`, and obeyed by `transport/throttle.go`.
It replaces the mechanisms of [shedding.md](shedding.md), [shared-bottleneck.md](shared-bottleneck.md), [full-link.md](full-link.md),
[rush-of-movers.md](rush-of-movers.md) and [handshake-queue.md](handshake-queue.md). Their measurements still explain the problems.

The estimate of the path that is described here has been [replaced](measuring-the-path.md), and with it the marks and results for bits and packets.

Figures from real processes are single runs on a shared machine, with builds from several stages of the work.
Figures of the form "3 of 12" count failing seeds of [the simulation](simulation.md).

## The problem

Each fault had gained a rule of its own, with its own idea of "too busy", and the rules fed each other. A late edge sent more often, which made it
later. Viewers who heard nothing joined again, and their handshakes took the time that would have served them.
With two edges short of processor time and packets, taking one away for 2 s cost 40 s and more.

## What went

| Was | Is |
|---|---|
| The gauge and the governor's gates | `processor.go`: the cost of a viewer and of a bit, from the shards' own processor time |
| Rations, the shedder, and the marks of slipping and protected viewers | `allocate.go`: one pass over the viewers, oldest first, for processor, bits and packets alike |
| The lobby's pace and limits, the detectors of a rush, the door's turnstile | A budget that gave joins the time that was left, by class; since then [a queue](join-queue.md) |
| The bottleneck, the brake, their slots, waits and alibis | `feedback.go`, `history.go`, `path.go`: one estimate for the edge |
| Each shard's share of the link | One bucket for all shards |

The aim was half the size, and it was missed: about 1,850 lines stand where 1,640 did. The new code does more (packets as well as bits, hand-overs,
no fixed costs), and the path estimator is as intricate as what it replaced. The gain is that decisions are made in one place, with no clock or socket,
so a minute of overload runs in milliseconds. Each of 21 parts was disconnected in turn, and each time a test of the package failed.

## The order of responses

A longer tick comes first, since fewer and larger sends cost less and lose nothing. Then layers are lowered, newest viewer first, viewers are
handed over, newcomers are refused, movers are refused, and last the newest are sent away. Each resource has three marks:

| Share of capacity | Processor | Bits and packets |
|---|---|---|
| Filled to | 0.88 | 0.77 |
| Kept as it is up to | 0.95 | 0.82 |
| At most, on the lowest layers | 1.0 | 0.94 |

A path needs more slack than a core because keyframes fall due for everyone at once. A core that is saturated for a moment is normal, so that
counts only after 2 s.

## The processor: wrong guesses

- A stalled shard sent no sample, and so looked idle. The meter now reports the stall.
- At saturation any cost per step agrees with the measurement, since the shard does only what it has time for. Lateness has to count too.
- A thread's clock includes what the thread did before the shard took it.
- The share of the cost that goes with bytes fitted anywhere from 0.3 to 0.99, because viewers and bits mostly move together. It is held to 0.35 to 0.7.
- Go preempts a goroutine that has run for 10 ms and puts it behind the global queue, which in a rush holds hundreds of handshakes. The shard renews its slice.
- Serving backlogs by classes of urgency did harm. One queue in order is better.
- Edges that were all short passed viewers round among themselves. An edge now says that it is short, and placement heeds that.

## The path: wrong guesses

- A full queue drops feedback as well, so the worst overload gave no evidence at all. With ten times the packets that the path carries, 11 of 12 collapsed outright.
  Silence after a queue or a crowd now sets a limit, the edge counts what it receives, and a deep queue is evidence before any loss shows.
- That went too far. An empty edge's first viewers have not reported yet, and it took their silence for a full path and stayed at 100 viewers for 15 s.
  Late feedback that shows no loss now lifts such a limit.
- Clients in one process read late together, which looks like a shared queue. On loopback, edges cut by 15% again and again, and sent a third of 90 viewers away.
  Delay must now last to start a limit. That spared hiccups only up to 0.25 s, for a reason that is [below](#what-delay-alone-may-cost).
  How long the delay must last is a real trade-off. In a surge of bits, 0, 2, 4, 7 and 20 slots failed 1, 3, 2, 6 and 6 of 12. It is 2.
  Requiring the queue to grow failed 7 of 12, since feedback from a full path is too sparse to show growth.
- Viewers' own full links passed for the path. A receiver now votes on delay only after a calm spell, votes are weighted by time, and a few who met no queue veto the rest.
- Loss was taken off received packets too, and an empty slot made the next look like growth. Both understated the path.
- A quick rise took a path of 8,000 packets a second for 11,000. The rise is gentle near the last measure.
- Feedback cannot tell whether bits or packets are short, so both are limited. A path with room for 120 viewers may keep as few as 79.
- Filling a learnt path to 0.86 and keeping to 0.90 ended the refusals with room to spare in `overload/surge`, but 21 viewers moved for nothing and 220 froze.
  The marks stayed.

## What delay alone may cost

Loss-free, idle edges still lowered, refused and shed. There were three causes.

- A train's wait was clipped at 250 ms. After a client's stall the waits fall by a slot with each slot, which marks a queue that drains, but clipped they were level,
  like one that stands. They are now clipped at 1 s.
- A receiver kept its vote on delay for good once it had been 12 trains ahead. On links that jitter, a few got there by luck, and in `links/tight-uplink` about 3 of 200 then
  spoke for the path. A train that meets a queue now costs three points, the vote can be lost, and the voters must be a twentieth of those heard. A limit stood in 298 samples
  of a run before, and in none of two runs after.
- Every limit could cost seats. One now carries its proof. Without loss or silence it only paces and lowers, never below what the lowest layers need,
  and outside a crowd it is cut a second time only if the queue has stood for a second. A path that is really too slow then overflows, which is the proof.

This is paid for on paths that are really short. Failing seeds of 40, and viewers of 4,400 with a gap over 3 s in ten seeds of `collapse-surge`:

| Design | `surge-bits` | `swell-bits` | `swell-packets` | `collapse-surge` |
|---|---|---|---|---|
| Before | 6 | 0 | 12 | 361 |
| No second cut on delay, floor at the lowest layers with room to spare | 10 | 1 | 12 | |
| The same, floor at just the lowest layers | 11 | 1 | 11 | |
| **The same, but cut again in a crowd** | 10 | 0 | 10 | 589 |
| And refusing on delay in a crowd | | | | 709 |

A floor at the layers that viewers want, which would lower nobody either, failed 6 of 12 in `swell-packets` for 2, since the crowd was let in on its top layer.
Refusing on delay won nothing back in `collapse-surge`. What costs there is the stricter vote, which newcomers earn later: in six seeds, 1, 2 and 3 points a train
gave 333, 509 and 515 such viewers, and 247 before any change. One point lets jittering links vote again. Ordinary audiences are the commoner case, so it is 3.
With real processes, the worst second from 7 s on had 97 and 88% watching before, and just under 95 and 53% after.

## The door after a surge

Whatever time came free went on raising lowered viewers, up to the very mark at which newcomers are refused, and everyone who had watched for 10 s was promised all layers.
So the door stayed shut while the core waited for keyframes to use what had been given out. Now the crowd is promised only the processor time that it has, and
while anyone is lowered newcomers are admitted up to 0.91. The margin on a newcomer's price fades over its first 10 s: a fixed one still broke P4 in one run of two, and
one that ended after 4 s filled the core so far that 12% of the earlier viewers were not clean.

## Results

| Case | Result |
|---|---|
| Two edges whose paths carry only the lower layers, no fault | All 300 keep a picture |
| 2.5 times the viewers come to such paths | **Missed** in the last three runs. At worst 50 to 87% of the first 440 have a picture, and 53 to 97% from 7 s on, where 95% is asked. The edge seats about half as many again before its first cut, and overflows once more when it tries a higher rate beside the refused crowd's requests |
| One of two edges is away for 2 s, with processor and packets both short | **Missed.** Between none and 36% have a picture for 3 to 6 s, 74 to 92% from 8 s on, and all by about 13 s |
| Closed tabs, a hiccup, uneven load, a rush of HTTPS, `overload/surge` | The scenarios pass. So did twice and ten times the processor, on an earlier build |
| Twice the bits | **Missed.** Earlier viewers keep their picture, at 68% of the bitrate where 70% is asked, and 14 viewers leave the edge |
| Twice the packets | **Missed.** 98% never stand for 3 s, frames fall to 49% of their peak, and 2 break P6 |
| Ten times the bits | Earlier viewers keep their picture, at 62% of the bitrate where 70% is asked |
| Too many packets | The fleet does not collapse, but refuses with room to spare. 7 of 12 break P4 to P6 for some viewers |
| A path that narrows | 3 to 5 of 12 have gaps over 3 s |
| 3,000 viewers come to one core (`faults/overload-processor`) | **Missed.** With 2,000, one run of two passed; in the other no refusal was false, but only 79% of the earlier viewers were clean, nearly all for their bitrate. The door's higher mark leaves them 0.04 for a rise in the prices, where it left 0.07, which is the likely cause. With 3,000, builds from before the door's change kept 82 and 98% of the earlier viewers clean, where 99% is asked |
| One of three edges dies at 70% of their paths (`edge-returns`) | **Missed.** Even shared evenly, the movers bring the other paths to their full rate, of which those edges know nothing yet. Half of the next keyframe is lost, three quarters of the bystanders freeze, and 15 to 30 an edge are sent away |
| Both edges of one core restart, and 1,500 come at once (`all-edges-killed`) | All watch within 4 s of the restart, but 175 break P4. No refusal was seen to be false: they are admitted within 1.5 s, and then wait for their handshakes, since each edge books the whole core |

In the missed case, 700 movers' TCP and HTTP share the path with the media and cannot be paced by the edge. With the keyframe that they ask for, they fill it for about 2 s.
These gained nothing there: lowering the handshakes' priority further, letting the lobby yield, skipping cuts during a rush, and slowing media by the door's
traffic. Asking for less feedback under pressure made it worse, with 371 frozen viewers for 89. Low priority for the other threads can cost the shard:
its wake-ups pass through them, and beside another busy process it got 8 to 25% of the core, where it had 35 to 55%.
But that is not the cause. The worst second had 17, 0 and 24% watching with those priorities, and 26 and 9% without; the shard then got 10 to 25% too, as one of six busy threads.
Holding the priorities back while other programs use the cores was built and dropped. Counting a shard that is mostly kept off its core as pressed gave 0 and 0%.
The starved shard also reads its feedback late, which passes for a choked path and sets a limit of two thirds of the true one.

After a path widens, all layers are back in 10.5 to 12 s, and a path for 120 keeps 79 to 83. The old estimator's tests asked for 10 s. A gentler rise did not clearly
help `collapse-surge`, and took over 16 s; a quicker one was not tried, since trying higher rates is already what freezes viewers there.

## Raising layers on a guess

An edge without offload, offered five times its first audience, came through the surge and froze its newest 90 viewers ten seconds later. After one cheap second it raised layers
to a predicted 0.88 of the core, and got 0.99. Without offload nearly all of the cost goes with the bytes, and the fit allows 0.7 at most.

Layers are now raised into half of the spare time, and further once they are being sent. Doing that always failed four calm schedules of the simulation, in which a burst of joins had lowered
a few viewers for a moment, and they came back too slowly. So it holds only after 10 s with someone lowered, by when the fit has forgotten the top layers.

In four runs of that case on a busy machine, two with each form, no picture stood for 3 s. Two passed. One lowered a fifth of the first viewers, and in one 3.5% of them stood for over 1 s and 11 refusals were false.
So the overshoot is smaller, and the case was not yet reliable.

## Headroom in the crowd's layers

We logged every sample in `overload/no-offload`. The first viewers did not lose their layers in the surge, nor to a raise. They lost them 13 s later, when the same traffic took a fifth more time.
On this shared machine, 200 steady viewers took from 0.31 to 0.44 of a core within ten seconds. The door had filled the core with seats to 0.91, layers are taken from 0.95, and the crowd had none to give.
Then it got worse: layers were raised only to 0.88, so whatever came free went to more newcomers while the first viewers stayed low.

| Change | Why |
|---|---|
| A crowd is promised its lowest layers and half as much again, for good | The difference goes on its higher layers, so the core is still full, and they can be taken back. It replaces the fading margin, the door's higher mark and the promise of what the crowd has |
| That headroom is at most what all the wanted layers exceed a whole core by | An edge that can carry everyone, as in the headline, refuses nobody for it. Counted from 0.95, it shut the door a little sooner than the old rules |
| A door that has been shut for 2 s with no shard 91% busy admits into the idle time | `full` came at a predicted 0.88, and a stream of one layer has nothing to raise |
| No layers are reserved for arrivals that the door will refuse | The reserve kept the core idle for those 2 s, and the rule above then spent the headroom on seats |

Failing seeds of 200 in the simulation:

| Design | `fill` | `surge-processor` |
|---|---|---|
| Before | 11 | 15 |
| Headroom of 0.4 for every crowd | 28 | 1 |
| At most the earlier viewers' own higher layers | 0 | 62 |
| Headroom of 0.4, and a joiner counts as up to three seats while it sends more than its lowest layers | 5 | 4 |
| **Headroom of 0.5, at most what does not fit** | 0 | 6 |

The fourth underprices a surge that steps up, and was dropped. `fill` is now in CI. One seed of 200 of `calm` kept four viewers low for too long, where none had.

With real processes, every run. Those after the change are from several stages of it.

| Scenario | Before | After |
|---|---|---|
| `overload/no-offload`, first viewers clean | 100%, 75.5% | 100% in eight runs, 99.0% in one, and **51%** in one, with P4 broken 79 times. In that one the cost of a bit rose by over half for 6 s, and then fell again |
| `faults/overload-processor` | Passed | Three passed, with all clean. In one of them the core carried nearly all 2,000 |
| The same with 3,000 | P4 broke 124 times | Two passed, with 100% and 99.3% clean |
| `overload/processor-2x` | Passed | Three passed |
| `overload/processor-10x` | One passed; one sent 17 away | **One of five passed.** Three sent 30 to 74 away, as the cost of a viewer rose by a quarter to a half; no seat there was given for idle time. One broke P4 287 times while the core sped up |
| Two edges with 1,250 of the mix, one killed | Passed, with all layers priced at 0.97 of the core at most | Three refused nobody; in one of them some were lowered for 1.4 s. **Two refused 117 and 76,** on a slower core that priced all layers at 1.06, and in the second 244 froze. By their logs the old rules would have refused there too, but that was not run |

In the run that broke P4, each keyframe filled the core for half a second, which counted as full. It now takes a whole second, and none of the four later runs broke P4.
A stream of one layer has no headroom to give: it must fill 90% of the core before `full` is true, so a core that slows by a fifth sends viewers away.

The price is seats: `no-offload` ended with 648 to 900 viewers, where it had 900.

Two guesses were wrong:

- **Lateness inflates the price of a seat, and so deepens the cut.** It does, by up to 60%, but the core had really slowed by about as much as was cut. Counting lateness only from 120 ms left the shard 130 to 230 ms late for seconds on end.
- **The door can simply go to 0.91.** Refusing a flood takes a tenth of the core, which no price shows when the door shuts. The one run of `processor-10x` that tried it, on a core that slowed as well, sent 45 away.
