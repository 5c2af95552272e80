# An edge that lacked a stream answered for the whole fleet

Ids: access-1, cascade-10 and access-2 of f187c207

State: fixed

Found by: model testers of access and of the tree

**How it showed.** With one edge cut from one origin, doors listed a live stream as absent and refused its messages as `not-live`. Doors that could not call four edges failed `/readyz` while other edges seated everyone.

**Cause.** Lists had a test of doubt of their own, which ignored a silent origin. The door took the first answer, and asked only the four emptiest edges, which those that it cannot call always are.

**Fix.** `Node.doubt` decides for lists too. The door prefers a whole list, joins partial ones and says `partial`. It asks further edges while none answers, and begins with the last that did. A post asks the origins first, and needs the list only if none is on air.

**Cost.** While no edge has a whole list, a door asks four edges for each, and may wait 200 ms for one. An empty list is `unavailable` while an origin is silent.

**Tests.** `TestAnEdgeThatIsCutFromOneOriginDeniesNoStream` and `TestADoorIsReadyWhileItReachesAnyFedEdge` in `internal/node`. Every random schedule of `sim/treesim` compares each edge's list and denials with what is on air.
