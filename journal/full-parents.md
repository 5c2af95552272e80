# When a parent's link is full

**Problem.** In a rehearsal with 3 relays, 18 edges, links of 400 Mbit/s and a feed of 34, the relays stalled for a second. Edges fell back on an origin, whose link
went from 103 to 390 Mbit/s. The relays then lost their own feed, so no edge returned to them. That lasted 50 s, until the origin was killed, and then happened at the other.

The simulation had no link that a node's children share. With one that carries 11.5 feeds, the same stall left edges missing frames 10 s later in 12 of 16 runs.
Three things kept it so: every child was treated alike, nobody was ever shed, and each child that was behind asked for up to 110 Mbit/s of repairs.

**Decision.** A parent measures what arrives through its full link, feeds as many children as fit in order of precedence, and tells the others in its beats.
[internal/cascade/README.md](../internal/cascade/README.md#a-full-link) has the rules.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Fewer than eight edges at an origin | Right for one link and one bit rate. It does not hold while the relays are silent, nor help a relay |
| A configured rate | The default would still collapse |
| Refusing with a Goodbye | The edge would lose sight of the origin's offers, be fed by the idle origin, and keep its viewers before a still picture |
| **Seats from a measurement, and a flag in the beat** | Needs no setting. A shed child sees how far behind it is, and when there is room |

## Figures

Virtual time, a feed of 8.3 Mbit/s, round trips of 2 and 40 ms, and queues of 20 and 200 ms. The tests are in `internal/sim/treesim/uplink_test.go`.

| Case | Before | After |
|---|---|---|
| All three relays stall for 1 to 1.5 s: runs in which the tree is whole after 10 s | 4 of 16 | 20 of 20 |
| Ten edges lose all six trunks: the other edges' longest stall, in 8 runs | 0.9 to 9.1 s, and frames lost in all | 51 to 233 ms, none lost |
| A sibling's death gives a relay more than its 7.5 feeds: longest stall, in 8 runs | 0.4 to 1.3 s, and frames lost in 4 | 322 to 514 ms, none lost |
| 18 edges and room for 13: edges that play for 5 s without a stall | 1 to 5 | 9 or more in 17 of 20 runs, and 7 or 8 in the rest |

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Two periods of 300 ms are quick enough | The cut came 0.9 s late, and other edges stalled for up to 3.2 s | Two rounds of 100 ms: 1.6 s |
| Live chunks fill the link | Eight edges drew 13,000 repairs in 200 ms, more than the link carries in a second | An origin rations edges' repairs from the start: about 0.6 s at worst |
| A full link hurts most children | A short queue drops only the end of each burst. One origin ran full for 8 s unnoticed | The last children in the order count as evidence |
| A seat can be added every second | Seats grew while unused, and edges returned together and overflowed the link again | Past the capacity only for a child that waits, once the others have shown that they fit |
| One ration of repairs will do | A newcomer's seeding used it up, and 1 to 7 edges played where 13 fit | Settled children and relays may overdraw |
| A relay can measure at any time | One that was catching up took its link for a fifth of its size | It waits until it has been fed for a second |
| Skipping to a keyframe makes an edge level | A newly seated edge served with a picture 9 s old | It counts once a chunk has followed |

Edges that are short of processor time overflow their sockets together, which looks the same from above. So a load that the link has just carried is doubted only after 1.5 s.

## What is left

Both cases have the 20 ms queue, which a keyframe overflows, and both fail their test on seeds beyond the usual two.

- With too little room in the whole fleet, trials of one more seat stall children that had one: the 3 runs of 20 above.
- After a cold start behind tight links, 1 run of 20 had a stall of 622 ms, against 600, and lost no frame. The old code passed the 8 runs that it was given, so this may be a cost.

The rehearsal has not been repeated on real processes.
