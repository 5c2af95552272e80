# While an origin is dead, ends are late or missing unless an upgraded edge runs

Ids: shelf-8, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** In a fleet of origins and packagers with one idle origin dead, a stream's end had not come after 90 s. With edges of f187c207, it took 16 s and not 1 s.

**Cause.** While an origin is silent, an edge must confirm each end, and only edges were asked. An edge of f187c207 cannot say that the silent origin is dead.

**Fix.** In a fleet without edges, packagers confirm ends.

**Cost.** The delay of 15 s beside old edges stays, as a cost of the upgrade in the changelog. Without it, an origin that is back from a cut could name the wrong sender in an end.

**Test.** `TestAStreamEndsInAFleetWithoutEdgesWhileAnOriginIsDead`.
