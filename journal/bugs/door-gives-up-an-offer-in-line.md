# A door took an edge that held its offer in line for one that did not answer

Ids: rush-1, rush-3, rush-4, rush-5

State: fixed

Found by: a model tester (the fixes to crowds and seats)

**How it showed.** One edge was full, and a blocked viewer held the other's last seat. A newcomer at a third door heard after 0.76 s that an edge did not answer. That edge granted the seat a moment later.

**Cause.** The line at an edge is new, and holds an offer for up to 1.6 s. A door that had another edge's refusal waited only 0.7 s.

**Fix.** When no other edge has room, the door asks the late one for its load. If it answers that, the door waits for as long as a line lasts, and 0.45 s more. One that hangs costs no more than before.

**Tries that failed.** Asking only once a refusal was in hand came too late. Waiting without a bound let the call time out first, which gave a false `full`.

**Cost.** One more call for each such offer.

**Test.** `TestADoorWaitsForAnEdgeThatHoldsItsOfferInLine` in `node`.

The same cause broke P4 in a plain kickoff at two edges, over a round trip of 200 ms (rush-3). And it passed one edge's `draining` off as the fleet's (rush-5). Both scripts now pass.

**A line kept newcomers from an empty zone (rush-4).** An edge with a line ranked as one that lowers layers, ahead of any in another zone. At a round trip of 260 ms, 60 of 250 then had no picture in 3 s.
Its load now says that it has a line, and newcomers go to any other edge with room first. None took over 1.6 s. The cost is that a kickoff spills into other zones, as it did before the line.
`TestANewcomerGoesToAnotherZoneSoonerThanWaitInLineAndAMoverStays` in `placement` shows it. With no such edge, a far viewer can still take over 3 s.
