# A viewer who is failing over can be queued at a very slow edge

Ids: N53 of f187c207

State: fixed

Found by: a test of `placement` that failed in 11 of 300 runs

**How it showed.** An edge admits 17 joins a second, and ten times as many newcomers come through five doors. A viewer who was failing over was then sometimes still told `queued` after 2 s.

**Cause.** Such a viewer goes first in its door's line, but the edge's own queue served offers in the order of their arrival. Behind other doors' newcomers and their handshakes, its offer ran into the edge's limit of 0.2 s, again and again.

**Fix.** In the edge's queue too, its offer goes before those of newcomers.

**A try that failed.** The cause was first put down to the door, which refuses after 0.2 s although a reply is under way. Having the viewer wait for that reply changed nothing, and was taken out again.

**Cost.** While many viewers fail over to a saturated edge, more of its newcomers are told `queued`.

**Test.** `TestAViewerWhoFailsOverJoinsAVerySlowEdgeInTimeInEveryOrderOfEvents` tries 1,000 random orders of events, with the first test's limits and load. It was an expected failure, and has now passed 48,000 orders.
