# While an origin is dead, ends are late or missing unless an upgraded edge runs

Ids: shelf-8, of 7c3d1276; mend-1, of 116d0a0a
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** In a fleet of origins and packagers with one idle origin dead, a stream's end had not come after 90 s. With edges of f187c207, it took 16 s and not 1 s.

**Cause.** While an origin is silent, an edge must confirm each end. An edge of f187c207 cannot say that the silent origin is dead.

**A try that failed.** 116d0a0a let packagers confirm ends in a fleet without edges, and the end came in 1 s. A model tester of fixes then split such a fleet in two, and got a false `origin-lost` for a sender that was on air.
Only the silence of edges makes a node suspect a split. A false end is worse than a late one, so we undid that. A fix needs `health.Split` to count packagers too.
That tester also saw the false end once at 7c3d1276, when an origin was cut off together with a packager and no edge.

The delay of 15 s beside old edges stays, as a cost of the upgrade in the changelog. Without it, an origin that is back from a cut could name the wrong sender in an end.

**Test.** `TestAStreamEndsInAFleetWithoutEdgesWhileAnOriginIsDead` was expected to fail. The false end had no test.

**Review.** A model reviewer who did not write the change checked this test, which passed only with the try that was undone, and which f187c207 did not have. Its fault and its limit are the same, and it lost only its check of the packager's answer, which no longer exists.

**Fixed in 0.8.0.** Packagers confirm ends again where there is no edge, and an origin confirms none while a packager that went with a silent origin does not answer. See [the decision](../one-side-sends-webhooks.md). The test passes as it stood, and the schedule `webhooks-beside-packagers` covers the false end, with and without edges.
