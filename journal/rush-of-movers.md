# A rush of movers

**Problem.** When an edge dies, all its viewers ask within 100 ms. On rented 4-core machines, 1,400 of them for each edge that
was left took the fleet down, and it stayed down. We had blamed the network. Execution traces of an edge, taken in the rush,
showed a different cause each time.

The short test has 17,000 viewers of the thin stream on four edges, and pauses one. One run of each:

| Build | The trace showed | Gap p99 | Violations of P4, P5, P6 |
|---|---|---|---|
| Doors seat viewers on their own node where they can | Shards and the feed waited 300 to 500 ms for the roster's lock, behind hundreds of offers. The seated viewers left too | 14.1 s | 8,057; 4,678; 5,817 |
| Shards and the feed take no lock that an offer takes | 4,629 offers and 1,981 probes in 2 s, for 1,449 handshakes. An edge that refused only newcomers read as closed to movers too | 9.1 s | 1,789; 1,833; 1 |
| Such an edge reads as full; no hedging against the door's own node | Nothing waited over 200 ms | 2.3 s | None |

That was near the limit of four cores, and the longer `ten-machines` went over it:

| Build | After the pause at 72 s |
|---|---|
| As above | The fleet never recovered. Every failed session began a new search at full speed, so each viewer asked about once a second |
| A client has six offers in hand, and earns one every 2.5 s | All watched again at 105 s. In 2 s one edge made 4,423 calls and 316 handshakes: each busy refusal was tried on every other edge |
| A door repeats 50 offers a second at most; eight pass the turnstile together | Gap p99 8.5 s |
| Polls skip nodes that were just heard, **and three edges have six cores** | Gap p99 1.4 s, no violation. The two changes were not measured apart |

**Remains.** By the traces a join costs these machines 3 to 4 ms, half of it in the handshake. An edge that is sent more than its spare cores do in
a second misses the 3 s for some, and hedged offers hold seats meanwhile. It recovers by itself.

## Two edges cut off, and many silent doors

A joiner gave a silent edge a second, and could be sent to a second such edge, and then back to the first.

| Option | Outcome |
|---|---|
| Race a second session against the silent one | Not built. Every viewer without UDP would open two, since TCP starts late |
| **Wait 500 ms and three times what the offer took, ask the same door again, and let the ticket remember the edge before** | In virtual time, a picture within 2.6 s behind two such edges and two silent doors |

The viewer who waited 10 s in run 13 knew four other doors. With 8 of 80 cut off, all four are gone for one viewer in 40,000, and
25,000 moved. The lab's five configured doors are neighbours in its list, as were the eight. We did not replay that viewer. Clients now
learn eight doors, and ask six within 2.3 s where they used to ask four.
