# A newcomer in a split fleet was told of no door on the other side

Ids: zones-7, last-3

State: fixed

Found by: model testers (the fixes to the fleet and the clients; the last fixes)

**How it showed.** 15 s into a cut, 10 viewers were given a door on the side without the sender. None had a picture 15 s later, though their reason was true. Those who had come earlier all played.

**Cause.** A refusal listed only doors that gossip had alive.

**A try that was undone.** Each `unavailable` first listed one door that gossip had given up. But machines that have died look the same, and are commoner:
waiting viewers spent their offers on dead doors, started up to 5 s after the sender, and some heard a false `door-busy` (last-3).

**Fix.** The refusal names up to two such doors under another relation, `related`, drawn from the origins and edges that were lost together and are not known to have stopped (`fleet.Parted`).
Clients try them beside their search: their silence takes no turn, no offer of the budget, and is no reason. The Go client sends its offer there, and the player a GET. A door that answers joins the list.
All 10 then played within 0.7 s. Beside dead machines the slowest of 40 started 2.2 s after the sender, and none heard `door-busy`.

**Cost.** A waiting viewer has up to two more requests under way, to machines that may be off. A Go viewer that does not wait gives up one refusal later, about a second.
Clients of the last release ignore the link.

**Tests.** The simulation's schedules `split-newcomers` and, for the case that undid the first try, `side-dies`; `web/test/doors.test.js`. The player was not run in a real split.
