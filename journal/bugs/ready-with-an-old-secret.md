# A node that had missed a rotation came back ready, and its 401 ended movers

Ids: desk-10, gates-2, rush-6, shift-1, seal-1, seal-3, seal-5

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

## Two such nodes met, and served (shift-1)

A seed and an edge that had both missed the rotation took each other for the fleet, and 8 of 20 newcomers ended with 401. Nodes that are all new now make no fleet while a seed answers under another secret.
They go on calling their seeds. One that meets a node which has joined a fleet is not held back, and an origin that has a sender goes on serving it. In the script both are then `unfed`, and none of 20 is sent away.

**Tried.** Holding them back only while such seeds outnumber them did not cover a fleet with two seeds. Two stale nodes beside one good seed see just what two good nodes see beside a stale one.

**Cost.** If a whole fleet starts at once and one running seed has a wrong secret, no node serves until that one is mended or stopped. `status` says why.

**Tests.** `TestNodesThatHaveMissedARotationDoNotServeTogether`, `TestAFleetThatStartsBesideASeedWithAWrongSecretServesOnceThatIsStopped` and `TestANodeJoinsAFleetInServiceBesideASeedWithAWrongSecret` in `node`.

## A restart of the good seed let them in for good (seal-1)

One round of calls without that seed made them a fleet, and they never called again. Nodes that make a fleet after a seed has answered under another secret now stay unsure of it until every seed answers, or a node that is sure.
They go on calling once a second, and leave service when that seed is back. While it is away they serve, and refuse good tokens: a seed that restarts looks like one that was stopped.

`TestNodesThatHaveMissedARotationLeaveServiceAgainWhenTheGoodSeedIsBack` fails without the fix.

## A fleet that had served went dark with its encoder (seal-3)

The fix to shift-1 caused this. An origin beside an odd seed served only while it had a sender, so it refused the same encoder's next session. An origin that has had a sender now stays in service while it has children.
`status` no longer says of such nodes that they do not serve. `TestAFleetThatHasServedBesideASeedWithAWrongSecretTakesItsSenderAgain` fails without the fix.

## An odd seed's return took nodes out of a fleet that played (seal-5)

The fix to seal-1 caused this. Only an origin that had had a sender itself stayed in service, so its death ended the broadcast. Any node that carries a stream is now sure of its secret, and tells the others.
That replaces the origin's own rule of seal-3. `TestASeedThatReturnsWithAWrongSecretTakesNoNodeOutOfAFleetThatPlays` fails without it.

## All of those were guesses

Two stale nodes still refused good tokens while the good seed was away. A 401 for a wrong signature now [needs a majority of the voters](../answers-need-a-majority.md), which replaces the rules of the five sections above.

`TestNodesThatHaveMissedARotationNeverCallAGoodTokenBad` takes the place of the tests that asked only whether such nodes were ready, and `TestTheMajorityRefusesABadTokenThoughASeedHasItsSecret` that of rush-6.
