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

**Left to do.** The rule for saturation closes more than it must, because a backlog that is draining still looks saturated. It closed all of those ffmpegs, and another run went down to 30 senders, and was back at 52 after 14 s.
