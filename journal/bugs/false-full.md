# A door said `full` without knowing it of the fleet

Ids: K17, K19, core-2

State: fixed

Found by: audit.md; placing-viewers.md; a model tester (core)

**How it showed.** A busy door told hundreds `full` while another edge had room. So did a door whose only room was at an edge that viewers could not reach, and one without a feed behind a firewall that rejects.
A `--zone-only` door told movers from another zone `full`, which kept them from their own zone's doors for up to 8 s. Such a door also answered `/readyz` with 200 when its zone had no edge.

**Cause.** Clients take `full` for the whole fleet's word, but a door gave whichever refusal it had in hand when it ran out of time, calls or edges to ask.

**Fix.** `full` needs a finished search. It becomes `unavailable` if the search left an edge with room unasked, still awaits one that lives, or passed over one that viewers cannot reach.
A door that has no time for a flood says `full` only for 100 ms after such a search, where that was 1.5 s, and otherwise names other doors. Without a feed, a rejected call is no ground for `full`.
A zone-only door sends a viewer that has left another zone's edge to that zone's doors, and is ready only by its own zone's edges.

**Tried.** Seating viewers at the unreachable edge again, and leaving the reason to the client: `faults/full-and-cut` then broke P4 154 times, since the lab's judge takes no `no-connection`, and a stock client would hear nothing.

**Cost.** A flood at one door spreads to other doors. A balancer that checks `/readyz` sends no senders to a zone-only door whose zone has no edge.

With 900 viewers in half a second at a door that runs a tenth of the time, about half the runs still bring some `full`. A log of each search showed that the other edge then refuses too, for a `rush`, though it has seats.

**A large fleet.** A door polls 24 edges at most, so it could miss a last seat that was newer than the tree's hints. Asking every edge is the cost that [sharing a refusal](../placing-viewers.md#a-crowd-that-is-turned-away) removed.
Instead the door holds the refusal back until its hints are newer than the offer, and searches again if they show room. A door without hints says `unavailable`.
That costs half a second for each `full` that is not shared, in which our clients send a second offer. A crowd still shares a refusal, while ten of it a second search.

**Tests.** In `placement`: `TestAnEdgeThatIsSlowToAnswerOneOfferIsNotTakenForFull`, `TestAnEdgeThatHasMissedNoCallIsNotTakenForFull`, `TestADoorWithoutAFeedDoesNotSayFullOfEdgesBehindAFirewall` and three cases of `TestOneOffer`.
`TestAZoneOnlyDoorSpeaksForItsZoneAlone` in `node`. `TestTheLastSeatOfALargeFleetIsFoundAsSoonAsItIsFree` and `TestADoorWithoutAFeedDoesNotSayFullOfALargeFleet` in `placement`.
