# Viewers left a zone that had room, or were sent back to one that had none

Ids: upkeep-2, upkeep-4

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** In a zone of two edges, a drain sent half of its viewers to another zone (upkeep-2). With `--zone-only`, a full zone sent a lost zone's viewers back to its dead doors, for up to 15 s beside an empty third zone (upkeep-4).

**Cause.** The list of other doors left out the door itself and every edge of the ticket, which in a small zone is all of them. And the fix of core-2 named the viewer's home edges from the member list, which keeps dead and drained ones.

**Fix.** If a viewer's list would have no door of its zone, it begins with this door, or else with one that the viewer has left. The player heeds that order, and its looks get the same list. A full zone names edges that the tree reports to have room, those of the viewer's zone if there are any, and says `full` if there are none.

**Cost.** In a zone of two edges, a second failure may spend 450 ms on the edge that failed first.

**Tests.** `TestTheFirstOtherDoorIsInTheViewersZoneHoweverSmall` and `TestAFullZoneSendsAMoverWhereThereIsRoom` in `internal/node`; `web/test/doors.test.js`.
