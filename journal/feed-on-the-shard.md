# A busy edge's shards read the feed

**Problem.** On an edge of one core with 1,000 viewers, the threads other than the shard took 10% of the time, in 900 slices a second. Half was the feed's own work, and most of the rest the
scheduler's, waking its goroutine for each train. Those threads are also [the lowered ones](keyframe-round.md), so in a rush or a collection the feed's frames came 40 to 100 ms late.

## Options

| Design | Result |
|---|---|
| The feed naps for 4 ms between reads | [Gained nothing](cache-misses.md), and adds delay |
| The feed has a favoured thread of its own | [Was worse](keyframe-round.md) |
| **A shard that has over 32 sessions runs the tree between its reads and its ticks** | Chosen. 0.3 to 1.6% less in three pairs of four on one core, and 0.2% more in the other. The p99 of a frame's lateness at the edge was 8 to 9 ms at 85% busy, where it had been 20 to 37 |

The tree still runs on one goroutine at a time. A shard takes the turn only if it is free, so it never waits for a lowered thread. The node's own goroutine looks in every 50 ms,
and takes over if no shard has come by. The turn was at first a channel, since [virtual time](simulation.md) did not then pass while a goroutine waited for a mutex. It is a mutex now.

**Wrong guess.** We expected the scheduler's 4% to go. It fell to 3.3%: most wake-ups were never the feed's. Each time that Go preempts the shard, which is locked to its thread, three threads
wake to hand it back. Renewing its slice every 8 ms, or never, left the count at about 800 a second.

**A fault that it brought.** A step ended at the first read that was not full, and a read takes eight trains. The goroutine had been woken again at once; a shard comes back in 3 ms. So where each
datagram is a train of its own, as behind the lab's link proxy, an edge took 2,700 a second of 3,700, fell behind and lost its parents. No test had a crowded shard behind such a link. A rehearsal of
the whole event found it, and a step now reads until the socket is empty (`676833c`).
