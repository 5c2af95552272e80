# A restart of the only origin loses the peak

State: fixed

Found by: seeds 9109 and 27019 of the outside campaign, on real processes

**How it showed.** The only origin was killed and started again. A peak of 69 became 67, although every other node had run throughout.

**Cause.** [Only origins kept copies](totals-have-one-copy.md) of the fleet's records. The totals can be added up again from the nodes' own, but the peak and the trend cannot.

**Fix.** At least two nodes keep the records. With fewer origins, the first other nodes by name copy them as an origin would (`keepers` in `ops/admin/copies.go`). The last origin's drain hands them to such a node.

**Cost.** The two call each other as two origins do. If that node hangs, the origin's readiness and its drain wait for the call to time out. A node of 0.7.0 fetches no copy, and a fleet of one node has none.

**Test.** `TestThePeakOutlastsARestartOfTheOnlyOrigin` in `node`. Both its cases failed before.
