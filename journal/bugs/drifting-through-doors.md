# Clients drifted away from the address that they were given

Ids: core-3, tools-7

State: fixed

Found by: model testers (core; the operator's tools)

**How it showed.** Of 60 viewers who waited for the start at a door of one zone, 24 were seated in another. When an old fleet of 24 edges was drained, its viewers
were dark for 17 to 30 s, though the address that they were given would have seated them at once. Both figures are now 0.

**Cause.** Each refusal lists eight more doors, and the policy asks the one that it has asked least lately. So a client went round the whole fleet before it came back.

**Fix.** After `not-live`, and after `draining` from any other door, the given address is first in turn: `Policy.TurnsHome`, and its twin in the player.

**Cost.** While a client waits for the start and its own address is dead, each round takes one more offer.

**Tests.** `TestAViewerThatWaitsIsSeatedByItsOwnDoor` in `internal/client/viewer`; `web/test/doors.test.js`.
