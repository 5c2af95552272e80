# A door passed one edge's `draining` or `unfed` off as the fleet's

Ids: throng-1

State: fixed

Found by: door-gives-up-an-offer-in-line.md

**How it showed.** In a model of two edges, one drained and the other held the offer for 2 s, as a line and a long round trip do. The door said `draining`. So it did if the other had room and was busy.

**Cause.** Only `full` needed a finished search. And the door's wait of 1.8 s was a number of its own, which left 0.2 s for the round trip to an edge whose line lasts 1.6 s.

**Fix.** `draining` and `unfed` need a finished search too, and become `unavailable` without one. Edge and door share one constant for the line, and the door adds 0.45 s.

**Cost.** A door waits 0.26 s longer for an edge that lives and does not answer the offer.

**Tests.** `TestOneEdgesRefusalIsNotTheFleetsWhileAnotherHoldsTheOffer` and `TestAFleetIsNotSaidToBeClosedWhileAnEdgeWithRoomIsBusy` in `placement`.
