# The fleet page and a history give false figures and reasons

Ids: screens-13, screens-14, screens-15, screens-17, screens-18, screens-19 and screens-20 of 46529776
State: fixed
Found by: model testers, in headless Chromium on real fleets

| How it showed | Cause | Fix |
|---|---|---|
| A stopped edge's freezes vanished from the table of quality | Only running nodes have those groups | The page compares them with the broadcast's totals, and says how much they lack |
| A paused relay's "viewers are left out" | Every silent node was taken for an edge | The note names the nodes, and goes by their roles |
| A history listed a freeze above "0 freezes in all", and knew no session of a viewer who had left a killed edge | The total is the edges' own, and a dead edge's last seconds and ended sessions go with it | The text says both |
| "Viewers 4" while nothing was live | The card counts seats | It adds how many are waiting for a stream |
| A revoked operator read "This node does not answer" | Every error had that text | A refusal is shown as it is, with the advice to sign in again |
| A token of the wrong kind got 403 at every load | A browser asks for another password only after a 401 | The page itself answers 401 to such a password |
| A read token was offered Drain. Two presses opened two confirmations, and a result showed under another node | The page knew no rights, and kept one result for all nodes | It asks the node's own guard with `OPTIONS`, and keeps each node's press and result |

**Not built.** A drained edge could hand its groups to another node, as it does its troubled sessions. A killed one could not, so the note is needed in any case. A history still cannot name an edge that has gone.

**Cost.** One request for each choice of a node.

**Tests.** `e2e/browser/fleet.test.js`, `web/test/fleet.test.js`, `TestAHistorySaysWhatALostEdgeTookWithIt` and `TestTheAdminListenerNeedsATokenOffLoopback`.
