# Many keyframes at once overflowed an origin's socket

State: fixed

Found by: `scenarios/bench/origin.sh 128 4`, in every run

**How it showed.** A few of 128 senders were asked for over 50 repairs although their links lost nothing, which breaks P7.

**Cause.** All the senders began within 0.3 s, each with a keyframe on three layers. A log of the media port's counters showed 3,987 datagrams dropped in that quarter of a second, and none in the next 8 s.
A socket holds about 3,600 full datagrams. An origin's death, or an edge's, can bring keyframes together in the same way.

| Option | Outcome |
|---|---|
| A larger socket buffer | Not built. Beyond `net.core.rmem_max` it needs a privilege |
| Pace the senders' offers | Not built. It would not help with keyframes that are asked for together, and would delay a failover |
| **A shard that is behind reads its socket into memory first** | Chosen. It holds up to 16,384 datagrams, and takes no more once the oldest has waited 250 ms |

The first version read until the socket was empty. In the simulation of an overloaded origin, reading was the whole cost, so ticks stopped and no sender was told the reason. Reading now ends after 4 ms.

With 36 senders on one core, in three alternating runs each:

| | Datagrams dropped | Packets that senders were asked for | P7 |
|---|---|---|---|
| Before | 2,494, 2,959 and 2,584 | 948, 1,359 and 1,070 | Broken in all |
| With the spool | 0 | 0 | Kept in all |

With 128 senders on four of 32 cores, senders were asked for 2,458 to 10,200 packets in three runs without the spool. With it they were asked for 0 to 4 in eight runs of nine, and for 427 in one whose edges [starved](a-heavy-feed-starves-a-crowded-edge.md).
Once that was fixed too, three runs had no repair and only clean viewers.

A node that is also an edge has no spool. There a flood of viewers' packets should be dropped, and not delayed.

**Test.** `TestASpoolingShardLosesNothingOfABurstThatItCannotKeepUpWith` in `internal/rtc/transport`.
