# A packet lost during a burst of the bitrate was not repaired

Ids: none

State: fixed

Found by: the schedule `bitrate-bursts`, of [burst-sends-viewers-away.md](burst-sends-viewers-away.md)

**How it showed.** Seed 1 had one of ten pictures stand for 1.1 s, once f9c59ae had reshuffled the runs. The fault is older: of 60 seeds, 1 failed at 9424c1c, 2 at 8021ba9 and 2 after f9c59ae.

**Cause.** A burst queued for `--max-mbit`, so frames left 0.55 s late, and the viewer's own link lost a packet. An edge that is behind adds 250 ms to a repair's lateness, for the queue that dropped the packet.
That put the repair over its 0.85 s, and the picture stood until the next keyframe. But this queue is in the edge. It drops nothing, and a repair goes ahead of it.

**Fix.** Those 250 ms are not added while the viewer's frames wait for a stated rate, on a path that has not overflowed. The limit of 0.85 s stays.

**Cost.** Such an edge sends a few more repairs, within its rate.

**Tests.** `TestARepairIsNotChargedForTheQueueThatItGoesAheadOf`, and seed 1 of the schedule. Of 150 seeds, 5 failed before (1, 20, 69, 107, 148), and 2 do now (58, 148).

**A limit.** In those two a frame waits 0.7 s at the edge, and the viewer skips to the next keyframe, as in `bitrate-bursts-tight`. That keeps P6, but not this schedule's 1 s. So a change that reshuffles the runs can put such a run among CI's 12 seeds.

The runs that remained passed once viewers [shared the delay of a burst](../pressure.md).
