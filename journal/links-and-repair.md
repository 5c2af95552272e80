# One sequence, one mechanism

**Problem.** A loss between nodes must cost one repair on that link, whatever the audience. A relay's
death must cost no frame. A cold node needs the latest groups. These looked like three protocols.

**Decision.** The origin numbers all of a publication's chunks in one sequence. Each hop releases only the
gap-free prefix, so a parent's cache is one contiguous range that three numbers describe: oldest, seed
point, end. Beats carry those numbers, and the child asks for whatever it lacks. That is repair, resumption
and seeding at once, and the parent keeps no cursor or queue per child. One loss costs two packets, also when it is the
last one before a silence; `TestOneLossCostsTwoPackets` counts them.

The price is head-of-line blocking: a hole in one layer holds up the publication's other tracks for a round trip.
Forwarding on arrival at relays would avoid adding up two links' waits, but every edge would then see, and ask
for, every loss above its relay. That alternative was not built.

## Asking again

With 6% loss each way, about one repair in eight fails, and waiting a whole round trip before each new try
adds up. So a hole whose first repair is overdue is asked for every 40 ms. Worst lag behind live at a 150 ms round trip
on both links, 8.3 Mbit/s, 20 s in virtual time (`TestHarshLinksLoseNoFrame`; the first row is `insistBurst = 0`):

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Once per round trip | 1,180 ms | 770 ms | 965 ms |
| Insisting | 745 ms | 583 ms | 785 ms |

Insisting is off while a node is being seeded, when every hole is old and it would only make duplicates.

Two tests passed on their usual seeds and failed on others. Little goes up a link, so one burst of loss took every request for hundreds of milliseconds.
And seeding at a fixed 110 Mbit/s overflowed a 15 Mbit/s link; we noticed when one more byte in each chunk failed a usual seed.

| Runs that fail, of 300 | `Harsh` | `ThinLink` |
|---|---|---|
| Before | 26 | 54 |
| Overdue requests go in copies, and the pace follows the share of answers | 0 | 0 |
| The same under a parent that answers every copy, as the last release does | 0 | 1 |

Slow start was not built: a node that resumes at another relay needs full speed at once. Longer runs found three more causes.

| Found | Change |
|---|---|
| Insisting alone kept a thin link full for five seconds | No insisting for a second after an overflow |
| Bursty loss passed for overflow in 2 runs of 3,600 | It takes 100 answers to judge, not 48 |
| The copies fell back to one whenever an earlier hole was filled, in 1 run of those | They follow the hole's own age |

## Freshness by echo

A node that wakes from a pause finds its socket full of healthy-looking beats. Rather than detect pauses, each beat
echoes the child's own clock, and is dated by that. The same echo gives the round trip and shows a one-way cut.

"Behind" is measured in time, from a short history of what was on offer, because a count of chunks means nothing
across a game feed and a still picture. The first version counted any live parent's offer. The very first test over
real sockets then found an edge ready with 0 of 100 frames: it had been level with a relay that was itself still being seeded.
Now only fed parents count.

## Security

Links use the DTLS and SRTP code that viewers use, with a pre-shared key. Each dial draws a number that goes with
its datagrams. Keyed by address alone, a parent would have to guess whether a ClientHello is a repeat, a restart or a forgery.

## Cost

A relay takes about 1% of a core per edge on the Tidewater mix, and one core delivered every frame to 100 edges at
95 to 99% busy. In a profile with 10 edges, 68% of the fan-out was the kernel's send and 27% encryption. A frame's chunks are
padded to one size so that they are one segmented send. Padding across frames, or several sending goroutines, might raise
the ceiling; neither was built, since a second relay does the same.

## Requests without a loss

In one run of `repair-implosion` an edge counted 1,036 requests for 6 losses. We guessed at a socket that overflowed while the edge was seeded, and were wrong.
That fleet was started some hundreds of times with every request logged, and two causes showed, both in its first second.

| Cause | Requests | Change |
|---|---|---|
| A starting node read the list of members while that was still coming in, and found one origin. Fed by that one, it called itself ready, and looked at the list again only 500 ms later. **Meanwhile it lacked the other origin's streams,** which it then fetched | 288 to 1,550 | A cold node acts on a list only once it has read it twice, and for its first second reads it every 20 ms |
| The beat that announces a publication goes before the chunks of that moment, and counted them. If they were 10 ms behind it, the child asked for them all | Up to 146 | A beat counts only the chunks that have left |

The first was more than a wrong figure: an edge restarted during an event could have told viewers for half a second that a live stream was not.
Reading twice was not enough alone. On a starved machine one start in 179 still saw the same partial list twice, which led to the quicker reading.
Side by side on busy cores, a node asked for chunks in 53 of 164 starts before, for over 250 in five of them, and in none of 164 after.
The record of the failed run has no times, so that it had the first cause is an inference from its size. Records now hold the count of every second.
