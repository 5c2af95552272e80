# With a spare origin, one cut link left an edge's viewers dark

Ids: book-2, gates-4

State: fixed

Found by: a model tester (the record of requests)

**How it showed.** Two nodes were origin and edge, and a third was an idle origin. The link between the first two was cut. The viewers of the one without the sender stayed dark for all 20 s, with no reason.

**Cause.** An edge says nothing of a stream from its own process, so nobody said that it was served. And the fleet did not look split, since that edge's load still came by way of the third node.

**Fix.** An origin that is silent for 1.8 s, while the edge in its process is heard of and open, cannot have died. It counts as behind a cut (`hearsOnlyItsEdge`). The gap was then 2.6 s, and newcomers played within 0.7 s.

**Dropped on paper.** Letting that edge say that it serves its own streams: a bad uplink would then send every viewer to the machine that has it.

**Cost.** During such a cut, viewers of a stream without a sender ask the doors about once a second, as in any split.

**Test.** `TestViewersLeaveAnEdgeThatIsCutFromTheOnlyMachineWithTheirStream` in `treesim`.

**A fault of the fix (gates-4).** It knew an origin's edge by name alone. With two processes under one host name, the origin's death made the fleet say `unavailable`. An origin without the role of edge no longer counts (`TestAnEdgeWithTheNameOfAnOriginThatHasStoppedIsNoSignOfACut` in `node`).
