# The lab's shaped links, small screens and waiting crowds

## Real shapers

**The problem.** An operator pays for links, but the lab's only limit on an edge's path was a model in the audience's process, behind which there could be no witnesses.

| Option | Outcome |
|---|---|
| A namespace and a veth pair for each edge | Not built. The nodes would need addresses of their own, which only the lab's parts by hand have |
| HTB classes on loopback, by source port, in one namespace | 2,001 flawed frames in a run of 264 viewers. Witnesses saw packets out of order, probably because a queue on loopback is emptied by whichever core gets to it |
| **The same classes on the stand-in card, with one queue** | No flawed frame in 1,523,898 |

The shaper takes and drops a segmented send whole, as a queue on the edge's own machine does. A switch would drop single packets, and has no such hold on the socket.

The first run of `link` had 264 viewers on four shared cores. It gave 130 clean viewers for each Gbit/s, 90.8% of the links in use and a delay p99 of 102 ms.
It failed all the same: three newcomers of the surge stayed on a low layer, so 98.86% were clean.

## Screens

`bytes_of_full` divides the verified bytes by what the senders made of the top layers while each viewer watched. So one run gives the ratio, with no control run.
A hidden player has no video to judge. Its audio takes the video's place in P4, P5 and P6, or a server could pass by sending it nothing.

The target's audience has 60% of its viewers on AV1. The lab's senders cannot make that yet, so the scenario shows the saving of sizes and pauses alone, and none of it is an encoder's.
It gave 48.4% with 400 viewers, all clean. The layers' rates give 50.5%. The rest is probably the lower layers that viewers get just after a join or a failover, which the divisor leaves out.
Half of its small players are 640 pixels wide. With all of them at 240, the layers' rates would give 45%.

## The kickoff

2,000 waiting viewers made 0.39 requests a second each, and 99% had video 4.1 s after the senders started. All were clean. They keep to one door while it answers, whereas the page takes the doors in turn.

## Arrival times

The viewers already take each datagram's time from the kernel, and run their timers in order with those times. A late worker therefore makes no false gap.
It does send feedback, checks and offers late, which the server cannot tell from a bad client. So the limit of 300 ms on the lab's lag stays.

## Void runs under overload

Two edges shared one core under 2,600 viewers of the mix, and the lab had three cores, of which it used 1.6. It lagged by 457 ms in one run and 220 ms in the next, both at 48 s.
A trace of the second showed a collection of 249 ms at that moment. `run` had set memory aside only for the joins, although refused viewers go on making offers.
It now sets aside 8 kB a second for each viewer too, for up to 90 s, and waits until the kernel has backed that. The same run then had no collection, and lagged by 79 ms.

**Review.** A model reviewer who did not write the change read the judge's changes. A paused line's audio, the layer that `height` spares and an unstated shaper's load keep the limits that applied before, and change nothing for other viewers or links. Two gaps remain. Video on a paused line breaks no promise, and shows only in `bytes_of_full`. A waiting viewer's time before its first offer is judged only in a scenario that sets `kickoff_wait_max`, as `kickoff` does.
