# A split went on though its edges had only crashed, and for ever in a fleet of two

Ids: zones-5, zones-1

State: fixed

Found by: a model tester (the fixes)

**How it showed.** An origin's machine lost power, and 12 s later an edge's process was killed. Streams that were not live were then `unavailable`. The fleet of two was found by reading.

**Cause.** Only the origin's machine was asked whether its node had stopped. And the hour's limit was that of the member list, from which a node that is alone drops nobody.

**Fix.** The silent edges' machines are asked too, one at a time, and an edge that has stopped no longer counts. The tree keeps the hour itself (`splitFor`).

**Dropped on paper.** Leaving out an edge that was heard after the origin fell silent. A cut that takes its machines one by one looks like that, and newcomers would hear `not-live` of a live stream.

**Cost.** One more connection attempt a second from each edge, for each silent origin, during a split. `unavailable` may still be said for about 2 s as gossip gives the crashed edge up.
An edge whose machine goes silent within 30 s of an origin's still begins a split. After an hour of a real cut, a fleet of two says `not-live`, as larger ones do.

**Tests.** `TestASplitEndsOnceItsEdgesAreKnownToHaveStopped` and `TestASplitOfTwoMachinesEndsAfterAnHour` in `treesim`.
