# Offers that never connect could fill a public fleet

Ids: K34

State: partly fixed

Found by: code-review.md

**How it showed.** One caller that repeated an offer held every seat of a public edge. At 100 offers a second on 10 seats, none of 10 good viewers got in.

**Cause.** Each offer held a seat for 1.5 s, and needs no token.

**Fix.** An edge counts the seats that offers hold in vain. Once they have held most of it while it was full, an offer needs a free seat but reserves nothing,
of the seats or of the path. The seat goes to whoever connects first. No address is looked at. Sessions without a seat are bounded, and the oldest are ended.

On processes, 10 of 10 got in at that rate, also with `--max-mbit`; 9 of 9 and 30 of 30 on three edges; and 24 of 24 on two edges at 400 offers a second.

**Tries that failed.** A limit by address refused good viewers: see limit-by-address.md. At first an edge counted as filled only if it had refused somebody.
But a door asks just one full edge for its reason, so the others stayed filled, and 6 of 9 got in.
Two no-shows were at first enough, which [harmed plain use](blocked-viewers-mislead-doors.md).

**Blocked viewers passed for a flood.** Those whose media is blocked, and who keep trying, could hold half of a full edge. Offers then reserved nothing, so a crowd was granted more sessions than there were seats.
Now a newcomer waits in line, for up to 1.6 s, for a seat whose offer has not begun its handshake in 0.5 s, or while offers have lately lapsed. Every grant is then a seat.
It is a flood only if no-shows have held every free seat with more waiting, and those that were seated next never came either. It lasts only while they would hold every free seat.

On processes, one run each: 10 of 10 got in at 100 and at 10 offers a second, also with `--max-mbit`; 9 of 9 and 29 of 30 on three edges; 23 of 24 on two at 400 a second; and 9 of 10 at 4 a second, where it was 6.

The line alone, with no flood at all, would leave every seat to a caller with many connections. Counting only a full line as a flood left the last seat to a caller with one.

**Cost.** A flood is known after 3 s, where it took 1.5. The line serves a part of the viewers until then. In a fleet, the last seat of an edge that the flood has spared can go to it.

**Open.** In a flood, a crowd can be granted more sessions than there are seats. The last to connect are ended, and hear `full` when they ask again. A stock client that does not ask again hears nothing.
Blocked viewers are such a flood if they outnumber both an edge's viewers and its free seats. (`TestEveryOfferThatIsGrantedInAFloodAndConnectsInTimeHasASeat`, expected to fail)

A flood holds an edge's free seats for its first 3 s there, and again after each pause of 3 s. One that begins at an edge which is at least half full of viewers competes with them for the rest, in line.

## Why no fix is possible for a crowd in a flood

An offer of the flood and one of the crowd are the same until one connects. If each grant reserves a seat, an edge grants only its free seats in every 1.5 s, nearly all to the flood, and nobody gets a picture.
If grants reserve nothing, more of the crowd may connect than there are seats, and WHEP has no way to give a reason after the answer. Holding offers back does not help, since the flood's wait too.
We keep the second: those who are ended would have had no seat anyway.

## Why no fix is possible for a flood's first moment

Until an offer is overdue, one that will connect and one that will not are the same. A crowd's must be promised their seats, or the excess is ended without a reason; a flood's must not.
Holding the next offer back until they are told apart takes those 1.5 s too, and in every true rush it would make clients send their offers three times.
Another reason than `full` would send the whole of a true crowd round the doors.

**Tests.** `TestOffersThatNeverConnectCannotKeepAPublicEdgeFull` and `TestOffersThatNeverConnectCannotKeepAnEdgeThatDoorsPassOver` in `node`, with `TestViewersGetInThroughAFloodOfOffersThatNeverConnect`, `TestOffersThatNeverConnectCannotKeepTheLastSeats` and `TestBlockedViewersLeaveACrowdItsPromiseOfASeat`; `unconnected_test.go` in `edge`.
`TestOffersThatNeverConnectCannotFillAPublicEdge` in `node` shows the first moment, and is expected to fail.
