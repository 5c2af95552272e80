# A silent node made the fleet view 2 s old

Ids: operator-23

State: fixed

Found by: a model tester (operator)

**How it showed.** `/fleet.json` was 1.9 s old while one node was frozen.

**Cause.** The others' reports waited 1.5 s for it, and the reuse was counted from then.

**Fix.** The prompt nodes are asked again after such a wait, and the reuse is counted from the asking.

**Cost.** Those nodes are called twice for each view while one is silent.

**Test.** `TestASilentNodeDoesNotAgeTheFleetView` in `node`.
