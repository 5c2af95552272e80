# An origin measures its senders, and refuses the next

**Problem.** With a shard for each core, an origin lost frames from about 32 senders, and 30% or more at 48, with cores idle. When it was really full it refused nobody, and its log blamed the senders.
All figures are single runs on three cores of a shared machine, with senders of three layers that start one after another.

## The collapse

Each sender takes the tree's turn every 5 ms and for every frame. The turn was a channel, which hands it to the longest waiter. That is a shard on a locked thread, so nobody ran the tree until
that thread had woken. A mutex lets a running goroutine take the turn at once. That alone delivered every frame of 64 senders of 2.2 Mbit/s.

| Then tried | Result |
|---|---|
| All senders' ticks on one beat, to save wake-ups | 107% of a core against 103%, for 48 small senders. Removed |
| Three shards for a node that is only an origin | It took all 64 senders of 7.8 Mbit/s, on 1.5 cores. One shard took 57, on 1.1. Kept |

Shards still wait while the tree sends. Passing frames through the tree's mailbox would end that, and has not been tried.

## Being full

The load is the senders' share of the busiest shard, the tree's goroutine or all cores, whichever is highest. A shard's time is taken by the clock, since it includes waiting for the turn.
With 7.8 Mbit/s senders, runs at 0.77 and 0.79 lost nothing, and one at 0.84 skipped 2,238 frames. So the origin refuses from 0.75.

An offer does not say what its sender will cost. Admitting one at a time would make the senders of a dead origin wait, however light they are. So a crowd is admitted, and the newest are closed again if it proves too large.
The `origin-overflows` schedule sends over twice what fits, all at once, and watches the viewers of an older sender.

| Rule | Result |
|---|---|
| Close an eighth at each sample in which the socket drops | All 8 seeds froze those viewers for over 1 s: the buffer is full by then |
| Also close half the newcomers after two saturated samples | Better, but the closed senders' packets counted as someone else's load, and hid the overload for 2 s |
| Count those too | No freeze. But too many went, the crowd came back together, and it began again: some 50 sessions were closed in 30 s |
| **Then admit only a few at a time for a minute** | Every seed passes |

On real processes, 799 dropped datagrams that were all repaired once cost six senders their sessions. A drop now counts only if packets also stay lost.
With these rules, three runs with 64 senders of 7.8 or 15 Mbit/s skipped no frame. A fourth offered 1 Gbit/s to a node that was also an edge. It skipped 87 frames while the crowd arrived, and none after.

Twelve ffmpegs of 6 Mbit/s CABAC were started together beside an older one, on an origin with one core, which can read about five. The older one's viewer got 57.4 frames a second for 10 s, since its worker
had only a thirteenth of the turns. Now all senders under 4 s old share one place in the queue for each core, and three runs gave 59.9 to 60.1.

## Closing only those that do not fit

Those rules closed more than they had to, because a backlog that is draining still looks saturated. They closed all twelve ffmpegs, and another run went down to 30 senders, and was back at 52 after 14 s.
In a seeded model of one core they left too few or too many senders in 383 of 400 seeds, and closed a sender from before the crowd in 66.

The origin now estimates what each sender asks for, and keeps the oldest that fit. Reading costs the bytes that a sender queues, times its recent time for a byte. Packets cost their share of the shards,
divided by the pace at which the shards advance through the senders' media, which the median change in transit time gives. Neither figure depends on the backlog.
An established sender is closed only for an overflow that outlasts the last newcomer by 2 s.

| Step | Result |
|---|---|
| Keep those that fit in 0.75, by the lower of two samples | 8 of the 12 ffmpegs were closed. One seed of 8 in `origin-overflows` froze a viewer |
| Stop reading a closed sender's backlog | Before it, the core stayed saturated for 5 s after the closing. Not measured by itself |
| After closing, wait 5 s and not 2 s before taking an overflow to mean that the estimates are too low | With the next step, the model's failures fell from 12 seeds of 500 to none |
| Act on one sample if the shards are asked for 1.5, and keep 0.97 | 4 seeds of 100 froze a viewer. The old rules froze none in 250 |
| The same, and keep 0.75 | 2 of 250 |
| **The same, and keep 0.6** | None of 500 |

We first guessed that the peak of the backlog caused those freezes. They follow the speed at which it drains. In the two that we traced, one viewer waited 1.1 to 1.3 s for a keyframe, probably after a lost packet that was too late to repair.
So after a flood of packets the origin closes up to a fifth of the senders that would have fitted, and the model's test allows for that. They can publish again after 5 s. Slices that wait to be read delay only their own sender, and need no such margin.

**Left to do.** Costs are averaged over the shards, so with one shard much busier than the others, the origin may close a sender of another shard.
