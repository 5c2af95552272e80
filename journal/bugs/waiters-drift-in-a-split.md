# Viewers who waited for the start drifted into other zones while the fleet might be split

Ids: zones-2

State: fixed

Found by: a model tester (the fixes)

**How it showed.** With one of three zones switched off, 26 to 28 of 60 viewers who waited at a door of one zone were seated in another.

**Cause.** `unavailable` sends a client round all doors, since its stream may be on the other side. Whichever had the turn when the stream started seated it.

**Fix.** A viewer that has waited, has had no session, and last heard `unavailable` from its own address gives another door's session back, once. It asks its own address and then that door again (`Policy.PassesUp`).
A page that waits by looking at the list sends its first offer home.

**Dropped on paper.** Every second turn for home: that only halves the drift, and doubles the way to the other side.

**Cost.** One more offer for such a viewer, or two if the stream is on the other side. One that its own edge then refuses, as `full` in the rush of the start, still goes elsewhere: 4 of the 60 did.

**Tests.** `TestAViewerThatWaitsInAFleetThatMayBeSplitIsSeatedAtHomeIfItCanBe` in `internal/client/viewer`; `web/test/doors.test.js`.
