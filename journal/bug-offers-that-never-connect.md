# Offers that never connect could fill a public fleet

Ids: K34

State: partly fixed

Found by: code-review.md

**How it showed.** One caller that repeated an offer held every seat of a public edge. At 100 offers a second on 10 seats, none of 10 good viewers got in.

**Cause.** Each offer held a seat for 1.5 s, and needs no token.

**Fix.** An edge counts the seats that offers hold in vain. Once they have held most of it while it was full, an offer needs a free seat but reserves nothing,
of the seats or of the path. The seat goes to whoever connects first. No address is looked at. Sessions without a seat are bounded, and the oldest are ended.

On processes, 10 of 10 got in at that rate, also with `--max-mbit`; 9 of 9 and 30 of 30 on three edges; and 24 of 24 on two edges at 400 offers a second.

**Tries that failed.** A limit by address refused good viewers: see bug-limit-by-address.md. At first an edge counted as filled only if it had refused somebody.
But a door asks just one full edge for its reason, so the others stayed filled, and 6 of 9 got in.
Two no-shows were at first enough, which [harmed plain use](bug-blocked-viewers-mislead-doors.md).

**Cost.** While no-shows prevail, a crowd can be granted more sessions than there are seats. The last to connect are ended, and hear `full` when they ask again. A stock client that does not ask again hears nothing.
Viewers whose media is blocked bring that about too, if they are most of a full edge. (`TestEveryOfferThatIsGrantedInAFloodAndConnectsInTimeHasASeat`, expected to fail)

**Open.** A flood still holds an edge's free seats for its first 1.5 s there, and again after each pause of 3 s.
One that begins at an edge which is at least half full of viewers can keep the rest of its seats: by the seats that it holds, it is a few blocked viewers who keep trying.
(`TestOffersThatNeverConnectCannotKeepTheLastSeats`, expected to fail)

## Why no fix is possible for those 1.5 s

Until an offer is overdue, one that will connect and one that will not are the same. A crowd's must be promised their seats, or the excess is ended without a reason; a flood's must not.
Holding the next offer back until they are told apart takes those 1.5 s too, and in every true rush it would make clients send their offers three times.
Another reason than `full` would send the whole of a true crowd round the doors.

**Tests.** `TestOffersThatNeverConnectCannotKeepAPublicEdgeFull` and `TestOffersThatNeverConnectCannotKeepAnEdgeThatDoorsPassOver` in `node`; `unconnected_test.go` in `edge`.
`TestOffersThatNeverConnectCannotFillAPublicEdge` in `node` shows the first 1.5 s, and is expected to fail.
