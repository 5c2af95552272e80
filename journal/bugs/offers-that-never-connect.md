# Offers that never connect could fill a public fleet

Ids: K34

State: fixed

Found by: code-review.md

**How it showed.** One caller that repeated an offer held every seat of a public edge. At 100 offers a second on 10 seats, none of 10 good viewers got in.

**Cause.** Each offer held a seat for 1.5 s, and counted as a viewer.

**Tries that failed.** A limit by address refused good viewers: see limit-by-address.md.

The next fix counted the seats that offers held in vain. Once those had filled the edge, no offer reserved anything, and a seat went to whoever connected first. On processes, 10 of 10 got in at that rate, and 24 of 24 on two edges at 400 offers a second.
At first an edge counted as filled only if it had refused somebody. But a door asks just one full edge for its reason, so the others stayed filled, and 6 of 9 got in.
Two lapsed offers were at first enough, which [harmed plain use](blocked-viewers-mislead-doors.md), and viewers whose media was blocked passed for a flood. Each correction made the guess more cautious.
In the end a flood held the free seats for its first 3 s, and for good at an edge that was half full. When the guess did fire, a crowd was granted more sessions than there were seats.

We then argued that no fix was possible, because the offers of a flood and of a crowd are the same. That assumed one rule for all clients, and that `full` was the only reason to give.

**Fix.** Only connected viewers make an edge full, and each client says whether it needs a reservation. [The design](../seat-reservations.md) has the options, figures and costs.

**Tests.** In `node`: `TestOffersThatNeverConnectCannotFillAPublicEdge`, `TestViewersGetEverySeatThroughAFloodOfOffersThatNeverConnect`, `TestAFloodThroughAnotherDoorIsNeverToldFull` and `TestBlockedViewersLeaveACrowdItsPromiseOfASeat`.
In `edge`: `TestReservationsAreKeptAndOnlyConnectedViewersFillAnEdge` and `TestAProvisionalViewerWaitsForAReservationToLapseOrBeUsed`.
