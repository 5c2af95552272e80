# A node that had missed a rotation came back ready, and its 401 ended movers

Ids: desk-10, gates-2, rush-6

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** One of three nodes that are origin and edge was down while the secret was rotated. It came back with the old file, and the balancer took it in. Half of all newcomers heard 401, and 6 of 12 movers ended for good.

**Cause.** A seed that answered and could not be understood counted as silent, so the node served alone. And our clients took any 401 for the whole fleet's word.

**Fix.** A node that has met no other is not ready while a seed answers under a secret that it lacks (`Fleet.Foreign`), and `status` says why. A Go viewer or a page whose token has worked gives up only at the fourth 401 in a row.
After two steps of the rotation and after three, all 12 newcomers were seated, and all 12 movers played within 1.1 s.

**Cost.** Neither of two such nodes can tell which is right. So one with the new secret also waits, if it starts while the only running seed has the old one. A Go viewer whose token has truly expired makes three more offers.
The Go sender does the same (`TestOneDoorsRefusalOfATokenThatHasWorkedEndsNoSender` in `node`).

**Tests.** `TestANodeThatHasMissedARotationIsNotReadyUntilItHasTheNewSecret` in `internal/node`; `TestOneDoorsRefusalOfATokenThatHasWorkedEndsNoViewer` in `client/viewer`; `web/test/doors.test.js`.

## It still ended clients while no door was ready (gates-2)

The balancer then uses every door that answers, and the four 401s added up between true refusals. Such a door now says `unavailable` in place of 401. The first test above shows it.
A goodbye that the balancer sends there gets 404, and its seat is freed by the edge's timeout.
That also struck a node in service whose seed had the wrong secret, and requests with no token (rush-6). Both get 401 again (`TestANodeInServiceRefusesABadTokenThoughItsSeedHasAnotherSecret`).
