# Placing viewers

**Problem.** Any node is a front door, so hundreds of doors place viewers at once, on hints that are up to 1.5 s old. The
busiest edge must stay within 15% of the mean, a paused edge may cost a join under a second, and nobody may be told
"full" while a seat is free.

## Forward, do not redirect

A redirect to the edge was dropped before anything was built. Every edge would need a certificate, and a stock client
that is sent to a paused edge waits there for good. A door that forwards can ask a second edge.

## How many edges to compare

The model is in `internal/placement/placement_test.go`: 80 edges, 20 doors, 1,000 joins a second, hints refreshed once a
second. One run of each, by changing the constant `few`:

| Edges compared | Busiest edge over the mean, after 24,000 joins | Share of the joins that go to one restarted edge |
|---|---|---|
| 1 | 1.163 | 1.3% |
| 2 | 1.020 | 2.5% |
| **4** | 1.030 | 5.6% |
| all | 1.020 | 100% |

We expected comparing all to spoil the balance, through every door picking the same edge. It did not: a door counts its own
offers and learns from each reply, and that is enough. What rules it out is the restarted edge, which would get every
handshake of a surge. Four fills such an edge twice as fast as two does.

On processes, with offers only: 9,000 over 5 edges through one door gave 1,800 each. With 100 doors and 90 edges,
9,000 gave 89 to 119 an edge, or **1.19 of the mean**: with about one offer from each door to each edge, a door learns
nothing in time. That is 19 viewers over the mean. Edges with thousands each were not measured this way.

**Missed at first.** Edges without a hint ranked below all that were known to have room. At a door with no hints, the first
edge to reply would have taken everything. Where there are no hints, edges are now assumed to be empty.

## When to ask a second edge

The first design asked another every 250 ms (commit 4d17aa0). At 4,000 offers a second onto 100 nodes, on a machine
already overloaded by other work, the median answer took 1.1 s, so each viewer was being offered to several edges just when
they had no time to spare. In the model, with every edge taking 900 ms:

| Second edge asked after | Offers a viewer |
|---|---|
| 250 ms | 3.74 |
| **Three times the quicker recent replies, from 250 ms to 1.2 s** | 1.12 |

No second edge is asked while the first [answers other calls](rush-of-movers.md#the-second-attempt).
The loser's call is not cancelled, because a grant that is already on its way would then keep its seat. It runs out, and its
session is deleted. An edge that has missed a call is ranked last until it answers a probe, so no viewer is spent on finding
out that it is still away. With one of five edge processes stopped and 300 offers a second at four doors, the median answer
took 2.4 ms and the slowest 254 ms. With two killed, the slowest took 6 ms.

## When to say "full"

| Option | Outcome |
|---|---|
| Trust the hints | Not built. It refuses for up to 1.5 s after a seat is freed |
| Send the offer to every edge | Not built. A refusal would cost a 21 kB call an edge, when refusals are at their most frequent |
| **Probe up to 24 edges for their load, sharing probes that overlap; then offer to one** | Chosen. The reason given is an edge's own |

In the model, 1,600 viewers at 1,500 seats on 30 edges get exactly 100 refusals. "Not live" needs two edges to say so,
since one may have just lost its feed.

## A crowd that is turned away

We had judged the price of one refusal, and not of a thousand a second. `faults/origin-all-down` showed it: with nothing
to send, the edges once used 1.07 times the processor time that sending had taken. A profile had no hot spot, only HTTP/2, TLS
and wake-ups, so the cure was fewer calls. Each refused mover cost a poll and an offer to its old edge. In a large fleet it
is worse, since every offer draws a new sample, and the 50 ms for which a node's word spares it a poll seldom help.

Now a search that ends in `unfed`, or in `full` for a newcomer, answers for those behind it. One offer in 100 ms searches
again, and so does every offer for which a hint, a reply or the door's own node shows room. A mover's `full` is not shared, because
the edge that it left may take it back.

| | Every offer searches | Shared |
|---|---|---|
| Model: calls for 1,000 offers in 2 s, at a door that samples 24 of 100 edges | 4,157 to 4,559 | 604 to 636 |
| Processes: `outage_cpu`, 1,000 viewers on 5 cores, three seeds in turn | 0.85, 0.82, 0.85 | 0.48, 0.57, 0.58 |

The calls no longer grow with the crowd. The price is that a seat which no hint shows yet is found up to 100 ms later.

**Wrong at first.** That price was charged with no crowd too. The audit frees a seat and asks 50 ms later, and was told `full`, which is a false
reason; the lab's slack of 2% could not see it. A door now has ten searches in hand, so only a crowd shares, and one of that crowd gets the seat.

Sharing made an older fault plain. A mover whose own edge was unfed or draining was given that edge's reason, though the rest of the fleet was
full: 9 of 83 refused movers in one run were told `unfed` at three doors. The search now also asks one of the full edges, and on that seed none was.

## A door that wakes

In `faults/edge-woken`, two viewers were told `full` just after the edge had woken, with 45 seats free. We guessed that the woken door could reach no other edge.
A log of every refusal showed the opposite: it reached them all, with the offers that had waited at it, and for a moment those held every free seat.
Their clients had long been seated through another door. `faults/door-woken` has more of them:

| After a pause of over a second, the door | Viewers refused, on the same eight seeds |
|---|---|
| Places its backlog at once | 0, 4, 3, 1, 0, 0, 0, 4 |
| Says `unavailable` for 250 ms | 13 to 18 in each, since some clients were still waiting |
| **Lets one through every 10 ms** | None |

The wrong guess is a fault too, though only the model has shown it: a door that is cut off calls the fleet full by its own seats. Commit `bc319e7` had it say `unavailable` if most edges
did not answer. That broke `TestAnEdgeDiesAndItsAlternativeHangs`, in which two of three edges really are gone and `full` is true, so the rule was removed with its test. A door cannot tell the two cases apart by its calls alone.

**Remains.** While an edge is silent, a refusal waits up to 600 ms for its probe. Beyond 24 edges, finding the last seat rests
on the tree's sample.
