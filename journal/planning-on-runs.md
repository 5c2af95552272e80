# Plan on runs of packets; sharing the plans gains nothing more

**Problem.** Choosing frames and planning packets took 267 µs of a viewer-second, and 124 with prefetching. Each of a tick's 45 packets was
described, sorted by track, weighed for a cut into trains and then written, for every viewer, though most viewers get the same.

## Options

| Design | Result |
|---|---|
| **Plan on runs:** a frame's packets of about one size are one item, with one header. A packet costs its number, nonce and padding | Chosen. Gathering, cutting and writing headers together are 3.4% of an edge, about 25 µs |
| Also remember each cut under the runs and the price that gave it, for the next viewer (`6749c06`) | Used for 72% of batches. 828 against 828 µs, and 652 against 654, with two edges on one core. Removed in the next commit |
| Share the written headers too | Not built. Five of a header's fields are the viewer's own, so patching a copy is the work of writing one |
| Move viewers in cohorts that share a cursor | Not built. Cursors are 3.5% of an edge, and a viewer leaves its cohort at every join, repair and paced keyframe |

We expected 8 to 12% from sharing. That gain was real, but it lay in no longer planning packet by packet, which needs no sharing.

## Fewer sends

A viewer of the mix took 36 sends a second. Counting them on a loaded edge with a 62 ms tick showed where: 32 for a viewer of four streams, 2.0 a tick;
40 for a thin link; 1.3 for repairs; 1 for sender reports. `BenchmarkATickOfTheMix` replays the first kind. Sends a second, with a 48 ms tick:

| Change, each on top of the last | Sends | Wire bytes a byte |
|---|---|---|
| The cheapest cuts, by dynamic programming over the runs; padding 7% | 35.9 | 1.135 |
| Padding 8% | 31.0 | 1.146 |
| The largest packets first, as far as each track's order allows, where it was track by track | 28.6 | 1.145 |
| Savings of up to 64 kB, so that the price of a send is steadier | 28.2 | 1.146 |

On an edge that is 34.4 to 29.4 sends for the whole mix, with sender reports every 4 s in place of every second.

**The limit is padding, not the tick.** One train a tick would take 11.5% of padding, as each of 200 frames a second leaves half a packet empty. The
budget has 8%, and each point is worth 4.7 sends. So this viewer takes 26 to 31 sends at any tick from 40 to 100 ms. A viewer of one stream takes one a tick until a tick's media
outgrows the 65 kB of a send: 16.5 at 62 ms, and **22 at 85 ms**. That is why sends rose under pressure, when the tick was lengthened and ran late.

**Not built.** Cutting H.264 again at the edge, to the best of eight sizes for each train, would by our estimate bring 11.5% down to 9%: five sends for
three viewers in five, or 3% of an edge, for eight copies of every frame and codec work in the edge. Joining two Opus frames in one packet would change what the sender coded.

Cutting frames into full packets and a short tail, so that a tail could ride with the sound, took more sends than the even cut: 31.2 against 27.8 at 50 ms, and 32 if only small or only large frames were cut so.

## Lowered viewers

Sends still rose under pressure. An edge that had lowered a quarter of its viewers made 42 sends for each, not 29: padding is a share of the bytes, and thin layers have frames of every size.
At a 66 ms tick, a viewer of four streams takes 26 sends a second with the game on top, 48 on the middle layer and 63 on the lowest. So lowering saved the processor far less than its price said.

A second send to a viewer costs 3 µs, as much as 10 kB of padding. While the path has room for all that was asked for, a lowered viewer on a roomy link may now pad by half.
It then takes 17 and 19 sends. Two overloaded edges on one core, 950 viewers each: 543 and 501 µs a viewer, 551 and 499, 520 and 495, without and with.
