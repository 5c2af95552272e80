# A drain's cursor was taken for one from a lost timeline

Ids: K1
State: fixed
Found by: keeping-order.md; traced by a model tester (record)

**How it showed.** Viewers were drained onto an edge whose feed was held up on the way down only. Some stepped back by 800 ms.

**Cause.** The edge dated frames by half the round trip, so it took itself for level while it was 290 ms behind. The cursor then lay over 700 ms ahead.

**Fix.** Offers carry the doubt in their ages, summed over the hops. A mover is placed only once the edge has a frame that the origin had after the mover came even if all of the round trip lay on the way down.
A frame that no beat has told of is dated at the latest beat. The wider limit for a publication older than 10 s stays, as a second guard.

**Cost.** A mover is placed up to a beat and half the round trips later. A drain's lead of 500 ms usually hides that.

**Tests.** `TestHandOverToAnEdgeBehindAQueueOnTheWayDown` in `treesim`. `TestHandOverIsNeverTakenForALostTimeline` now has one-way queues among its faults.
