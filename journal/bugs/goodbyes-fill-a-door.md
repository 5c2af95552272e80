# The goodbyes of a silent edge's viewers filled a door

Ids: desk-5

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** An edge hung, and its 5,000 viewers sent `DELETE` as they moved. Behind a balancer the door then refused every offer as `rate-limited` for most of a second.

**Cause.** Each request about a session holds one of the door's places for up to 2 s while its node is silent, and offers had no share of their own.

**Fix.** Such requests may take half of the places, and those for one node an eighth. The rest are refused at once as `unavailable`. The find's 20 newcomers then started within 0.3 s.

**Cost.** If over 512 goodbyes for a healthy edge are under way at one door, the surplus seats are freed by their timeout instead.

**Test.** `TestGoodbyesForAnEdgeThatHangsKeepNobodyElseFromADoor` in `internal/node`.
