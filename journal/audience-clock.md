# The lab's viewers run ahead of the clock, and nothing waits on their sockets

## The problem

The lab has to verify every frame of 5,000 viewers, about 32 Gbit/s, behind links with a 40 ms round trip, on the
machine that also runs the servers. Whatever it does badly shows up as the server's fault: a late read looks like a
stall, and arrival times bunched by the lab's own scheduling look like a queue to the edge's estimator.

All figures below come from one 32-core AMD EPYC guest that was busy with other work. They show sizes, not rankings
to a few percent. The audience had 16 of the cores unless it says otherwise.

## Delay without a queue

A delay of 20 ms is usually a copy and a timer for each packet. But a link that keeps order lets us do better. The
kernel stamps each datagram, the link model turns the stamp into an arrival time, and the viewer handles the packet at
once *as of that time*. The viewer's core takes the time as an argument, so it cannot tell. No later packet can arrive
earlier, so its timers can be run up to that moment first. Only what it sends must really wait, and that is 20 small
packets a second. A test with a real socket checks that an answer still takes the whole round trip.

Links that reorder or duplicate still hold copies, so both designs are in the code (`lab/audience/wire.go`), and a
reorder rate of 10⁻⁹ selects the second. With 800 viewers of the mix on four workers, at 5.0 Gbit/s:

| | Cores, two runs |
|---|---|
| Handled at once | 2.70, 2.89 |
| Copied and held | 2.84, 2.90 |

I had expected the copies to matter, and at this size the difference is within the noise. It was not measured at 5,000.
The design stays for its other effect: a worker reads every socket before it runs any timer, and does both in the order of the
kernel's stamps, so a late worker does not make its viewers think that their edge is dead.

## The kernel's stamps start late

The test of the round trip failed once in CI: a packet behind a link of 30 ms "arrived" after 60. Linux turns stamping on
from a work queue, and until that has run a datagram gets the time at which it is read. A probe saw the first true stamp
about 6 ms after the socket had asked. The switch is one for the whole machine, so any lab run or neighbouring test hid
the fault, and on our own busy machine it never showed. On an idle one the test's 60 cases failed 2 times, and 52 times
when pinned to one core.

The socket test had a sleep of 200 ms for this, which was the hint that we had left lying. Now a group holds one socket
of its own, and sends itself datagrams until one is stamped before it is read. The test is unchanged and the sleep is gone.

## Polling against waking

Workers call `epoll_wait` without a timeout every 2 ms and sleep in between. The usual way, blocking until a datagram
comes, is commit a042728. On loopback the sender pays for each wake-up. 2,000 viewers without offload, alternating:

| | Gbit/s delivered | Lab cores | Edge cores |
|---|---|---|---|
| Polling | 8.7, **12.4**, 8.0 | 5.9, **6.7**, 5.1 | 4.3, **5.5**, 4.1 |
| Waking | **12.7**, **12.3**, 7.1 | **7.9**, **7.2**, 6.4 | **5.8**, **5.6**, 4.9 |

The machine's load average was 42 to 77, and in three runs the edge shed layers; only the bold runs compare. Polling
saves the lab 8 to 16% and the edge 2 to 5%. That is less than I had guessed for the edge, probably because a busy worker
is seldom asleep to be woken.

## Memory was the first bottleneck

The first run of 5,000 verified 30 Gbit/s on 9.6 cores, and was void: the lab lagged by 666 ms during the joins, and by
411 ms in a second run. I suspected the kernel growing the table of open files. A trace of the collector showed the lag
rising with the heap, and 58% of all allocation was each track's frame buffer growing to its largest keyframe.

| | Heap per viewer | Worst lag while 5,000 join at 400 a second | First frame, p99 |
|---|---|---|---|
| A buffer per track | 264 and 289 kB | 666 and 411 ms | 1,565 and 853 ms |
| Pooled blocks of 16 kB (aa38190) | 112 kB | 89 ms | 439 ms |

The steady cost did not move: 9.8 cores for 31.9 Gbit/s. A fifth of it is system calls and a sixth is AES-GCM. That run
later lagged by 310 ms as other work on the machine rose, and was void too.

## Thin viewers

At 64 kbit/s and 10 frames a second a viewer takes 20 kB, and its cost is in visits, not bytes: about 40% system calls,
and the rest spread thinly over first touches of its state, which look like cache misses.

| Viewers, on 4 cores | Cores | Worst lag | |
|---|---|---|---|
| 8,000 | 2.4 | 133 ms | valid |
| 15,000 | 3.9 | 375 ms | void, though all had a picture |
| 15,000, transport-cc every 300 ms | 3.5 | 355 ms | void |

So we planned on 2,000 thin viewers a core; [audience-cost.md](audience-cost.md) has what came after. Running a viewer's timers when what they send is due, which saves a visit, took
the 15,000 from 3.97 to 3.89 cores, both at saturation. Asking for huge pages with `MADV_COLLAPSE` was refused by the
kernel, so their effect is unknown.
