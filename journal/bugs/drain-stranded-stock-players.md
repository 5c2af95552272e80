# Replacing the edges one by one ended every stock session, without a warning

Ids: rehearsal-10; drains-5

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** Three new edges were started and the three old ones drained. `drain` exited 0 each time, and all six stock players went dark.

**Cause.** A stock player knows three edges for life. `drain` looked at the fleet's room, and not at the sessions' backups.

**Fix.** An edge reports its stock sessions that no backup covers, and those whose other edges are all out of service. `drain` warns of the first. For the second it waits, and exits 1 without draining if none returns.
I first meant the edge to drain and keep those sessions. But others that it had handed to a lower edge end unless it is back within 25 s, so nothing may move until all can.

**Cost.** Such an edge cannot be drained by the command while those players stay. SIGTERM, the API and the fleet page still drain it, the page after the warning.

An edge of 0.8.0 reports no such sessions, so `drain` still empties it without a word (drains-5, by a model tester).

**Test.** `TestADrainWaitsWhileItWouldStrandStockPlayers` in `internal/node`.
