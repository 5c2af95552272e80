# Media goes first, by the kernel's own priorities

**Problem.** With a viewer at about 650 µs, one core carried 1,270 of the mix at 80% busy, and the headline still failed: 54 to 99.8% clean. In the second after
the edge's death, the worst delay at a witness was 380 to 1,130 ms. A profile of that second gave the shard 54% of its core. The rest went to 200 movers'
handshakes, HTTP, and a collection that their garbage had started. The kernel shares a core equally among threads, and the shard was one of three.

## Options

Each run is one core of an 8-core guest that meets what a survivor of the headline meets: 1,270 viewers in the end, 50 newcomers a second, and 200 movers at once.
The guests differ, so the runs are given one by one.

| Design | Clean | Delay p99, ms | Gap p99, s |
|---|---|---|---|
| Threads of equal priority, joins paced by the budget alone | 68, 89, 91, 66, 100, 85, 89% | 179, 173, 123, 355, 85, 319, 147 | 1.5 to 2.2 |
| All threads but the shard 5 nicer | 80% | 169 | 2.4 |
| **10 nicer** | 100, 100, 96, 96, 100, 100, 97, 75, 96% | 73, 179, 149, 66, 133, 141, 167, 303, 161 | 1.8 to 3.4 |
| 19 nicer | 100% | 135 | 2.3 |
| 10 nicer, with the feed on a favoured thread of its own | 66, 92, 92, 73, 69, 100% | 267, 126, 217, 275, 331, 149 | 2.0 to 3.5 |
| 10 nicer, with one spare thread and not two | 98, 100, 100, 100, 100, 98% | 201, 129, 233, 139, 177, 141 | 2.4 to 3.9 |

With the chosen design, most who were not clean had been refused for want of processor time, where before hundreds also froze.

**Chosen:** 10 nicer. Lowering the others needs no privilege, where raising the shard would. It cannot be undone, and the lowered threads also yield to other
programs on the same cores, so it is done only once a shard is 40% busy. With another busy process on an edge's core, the shard itself then gets less than its half,
since its wake-ups pass through lowered threads. An edge should have its cores to itself.

**Wrong guesses.** We expected the feed to suffer among the lowered threads, and gave it a favoured one. That was worse; we did not trace why. One spare thread protects the
picture best, but movers then wait too long.

**What it cannot do.** Go preempts the shard every 10 ms and puts it at the back of its global queue, behind whatever a rush has made runnable. Pinning the goroutine
through the runtime's private hooks would stop that, and would turn any blocking call in a tick into a crash. We did not try it.

## The round itself

The game's keyframe adds 83 kB for four viewers in five, which is about 40 ms of work for a core of 1,250. The round that carries it and the next few run late, and the
backlog drains at whatever share of the core is spare. In these runs the p99 was 66 to 85 ms with the core under 75% busy, and over 120 ms from 80% on.

A tick of 54 ms, not 70, was the other half: a longer one saves no sends ([runs](planning-on-runs.md#fewer-sends)), and all of it is delay.

Putting keyframes off while the shard is late had [gained nothing before](pacing-keyframes.md), and was not tried again.

## One tick a viewer in that round

We had reckoned that planning and reports were 3 ms of the round, and left them in it. That was wrong twice over. A round is a fixed point: what
arrives while it lasts lengthens it, so each share that is taken out counts about double. And the reckoning missed the largest part.

A trace of every tick, with 1,250 viewers on a core, gave a tick's cost as 8 µs and 0.32 µs a kB. It also showed 2,400 ticks in the round, not 1,250.
A keyframe and a tick's media outgrow the burst of 128 kB. The pacer asked to send the rest 8 ms later, and that went before everyone's first tick.

The guests' speed moves too much to compare schedules on them, so we did that in a model of 50 lines with those two costs, and scaled them.
It gives the delay in ms that 1.6% of the frames exceed, which is the p99 of a headline run.

| The core is busy | 68% | 75% | 81% | 88% |
|---|---|---|---|---|
| As it was | 63 | 66 | 79 | 95 |
| The rest is due when its oldest frame is, in order with everyone's | 62 | 63 | 69 | 80 |
| No limit on a burst, for comparison | 62 | 63 | 68 | 81 |
| Only this: reports and planning wait out the round | 62 | 64 | 71 | 84 |
| **Both** | 62 | 63 | 64 | 69 |
| Both, and nothing at all is read in the round | 62 | 62 | 63 | 65 |
| Both, with shorter ticks just before the keyframe | 63 | 64 | 67 | 72 |
| Both, with a tick of 44 ms (4 points busier) | 53 | 53 | 58 | 66 |
| Both, with a tick of 64 ms (3 points less busy) | 71 | 71 | 72 | 74 |

So the deadline gains all that a larger burst would, and overflows no socket. Reading nothing would hold up repairs and handshakes, for 4 ms.
A tick of 66 ms for 54 cost 2.7 to 4.3% less in four pairs on one core, so it now lengthens between 60 and 80% of a core, where it began at 85%.

## The collector was the rest

Real runs stayed far above the model. In a trace at 85% busy, no keyframe's round was over 125 ms, but every 4 s two or three rounds took 140 to 165.
Each was a collection, started by the feed's 5 MB of garbage a second. It takes 40 ms of the core, and its three threads take that within 150 ms, lowered or not.

| Tried | Result |
|---|---|
| A slice of 100 µs for the lowered threads, so that the one which hands the shard back runs at once | Nothing, in three pairs. The kernel's own tick is 4 ms |
| Not renewing the shard's slice, which gives its thread away every 4 ms | p99 of 122, 97, 101 and 68 ms for 118, 95, 117 and 72: within the noise |
| One spare thread for two | 81 ms for 72, in one run |
| An eighth of each track's history, which is most of the pointers | About a quarter off each collection, and more collections |
| Reusing the frames' memory | Not built. Any mistake in a frame's lifetime would be a wrong picture |
| **Let the heap grow by 128 MB at least, while shards are over 70% busy** | A collection every 20 s on one core. It costs such an edge up to 100 MB, and one of 8 cores nothing |

That headroom later became 48 MB, [backed in advance](warm-heap.md).

## Who waits when the core is full

Two headline runs had an untraced delay of 1.5 s, long after the surge. Runs on 8 cores showed the same, and the cause: the host slowed, the price of a seat rose past a full core,
and the newest viewers became surplus. Those were passed over while ticks ran 120 ms late, which a full core does for a second after each keyframe. They now wait from 240 ms, as on a full path.
