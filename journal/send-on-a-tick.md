# Visit each viewer on a tick, not for each frame

**Problem.** A send costs about ten times a further packet in it. A viewer of four streams with sound has several hundred
frames a second, so sending each as it comes spends the core on sends. Waiting lets them share one, at a price in delay,
and, we feared, in loss where a link's queue is short.

## Measured

One edge core on a busy shared machine; 14 s runs, variants in turn, three seeds, lowest to highest. Of the viewers 60% watch
four streams, 30% the game alone, and 10% the game through 10 Mbit/s with a 20 ms queue. Only that last group can lose
packets, so the edge's repairs count its losses. Cores and sends are from 6 s after the last join; delay is at witnesses.
Each variant was measured as a change to `113eafa`, and removed in the commit after the one named.

| 400 viewers | Cores | Sends per viewer-second | Delay median, p99 (ms) | Repairs a second | Short queue frozen | Clean |
|---|---|---|---|---|---|---|
| A visit per frame (`9a13833`) | 0.89–0.91 | 74–78 | 7–11, 41–49 | 80–171 | 0.8–5.3% | 97.8–100% |
| A fixed 10 ms tick (`74dbc89`) | 0.83–0.88 | 69–71 | 8–9, 31–54 | 0–28 | 0.7–2.7% | 100% |
| **A tick that grows: 44 ms** | 0.66–0.73 | 39–40 | 25–26, 57–68 | 0 | 0.2–1.2% | 100% |

| 580 viewers | Cores | Sends per viewer-second | Delay median, p99 (ms) | Repairs a second | Short queue frozen | Clean |
|---|---|---|---|---|---|---|
| A visit per frame | 1.00 | 38–43 | 18–19, 100–108 | 273–414 | 21–22% | 90.2–90.3% |
| A fixed 10 ms tick | 0.98–1.00 | 39–51 | 14–22, 87–135 | 75–778 | 6–26% | 92.9–99.7% |
| **A tick that grows: 53 ms** | 0.83–0.89 | 37 | 33–39, 133–173 | 0 | 12–14% | 97.4–99.3% |

A visit per frame is cheaper than its name: frames that come during a nap, or while the shard works through its viewers,
share a send anyway. A full core turns it into a tick as long as one round. But then no time is left to return to a paced
viewer, and at 580 the short-queue group got 18 to 25% of its due bitrate, against 90 to 101%. Four of the six runs of the two eager
variants there also broke P6.

**The fear of loss was wrong.** The tick lost nothing on the short queue, because a train is sized by the link and not by the
tick ([pacing-keyframes.md](pacing-keyframes.md)). The eager variants did lose packets; we did not trace why.

**Chosen:** a tick of 2.2 ms times the root of a shard's viewers, from 10 to 70 ms. At 400 viewers it costs 17 ms of median
delay and saves a fifth to a quarter of the CPU time. A quiet edge has the short tick and the low delay. 580 on a core of this machine is
too many for the narrow links with any of the three.

## A longer tick alone saves little

Measured on a busy machine, 800 viewers of the mix on 2 cores:

| Padding | Tick | Sends per viewer-second | Sends a visit | Wire bytes per verified byte |
|---|---|---|---|---|
| RTP's 255 bytes at most | 40 ms | 55 | 2.3 | 1.097 |
| The same | 100 ms | 50 | 4.2 | |
| **A 7% budget, in the header extension** (`54d6900`) | 44 ms | 35 | | 1.138 |

The wrong guess was that a longer tick would by itself save sends. Small streams' frames alternate between sizes, order within
a line must be kept, and each change of size ends a train. On the quiet 32-core machine the headline scenario was 3.6 to 65% clean
before that commit (several of those runs were void, on a contended host), and 99.96 to 100% clean in three runs after it,
`e156a08` and `d37fbbc`.

## One rule for the trains

That budget was spent in two modes: pad everything while any was left, and otherwise next to nothing. A visit then took one send or
four. We recorded 36,000 visits of the mix from a loaded edge and replayed a third of its viewers through other rules.

| Order of the packets | Cuts | Sends a visit | Padding |
|---|---|---|---|
| Two modes, as measured on the edge | | 1.7 | 7% |
| Largest head of any line first | The best possible, by dynamic programming | 1.43 | 6.4% |
| The same | Where most is saved, and again in each part | 1.45 | 6.6% |
| **Line by line, the main picture first** | **The same** | 1.47 | 6.5% |

A cut is made if it saves more padding than the *price of a send*, which rises with the session's savings. With the whole of the
savings as the price, where we now take a quarter, it was 1.57: a session spent all on one visit and had nothing for the next.
The simplest rule is within 3% of the best, and replaced both modes. Parameter sets, which go twice, are now padded into their
keyframe's train; they had cost two sends for every keyframe. On the edge, sends fell from 36 to 31 for a viewer-second.

## Considered and not built

| Option | Why not |
|---|---|
| `sendmmsg` without segmentation | Measured in a prototype at 1.2 times one `sendto` a packet, where segmentation gave 3 to 5 times. It remains as the fallback |
| Our own vector AES-GCM | OpenSSL's vector code was four times as fast as its plain code on large buffers. That is at most 1.4 times for an edge, too little for owning a cipher |

## What limits a thin stream

One profile of 1,500 viewers of 300 kbit/s on a core, at 18 sends a viewer-second: the send call 35%, reading feedback 24%,
sealing 14%, Go's scheduler 8%. We suspected cache misses in a line's history, but describing packets and taking frames, which
touch it, are 3.6% together. No single function of ours is above 2.5%, and the tick is already as long as a p99 of 100 ms allows.

Keeping the drain hint once for a line, not with each frame, cut a history from 4,864 bytes to 3,200. In three pairs of runs a thin viewer
then took 28–29 kB where it had taken 30–31. CPU time gave no clear answer: 1 to 5% more on the thin stream, and 6 to 11% less on the mix.
