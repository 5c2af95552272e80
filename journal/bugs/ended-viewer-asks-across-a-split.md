# A viewer that was ended gets a new session on the other side of a split

State: partly fixed
Found by: a model tester, in [the outside check](../outside-check-0.8.md)

**How it shows.** An origin and an edge are cut from the other nodes, and viewers reach both sides. Four Go clients join that edge in the split. `DELETE /api/v1/sessions/ID` at the origin answers 204 for each. Each client then asks a door of the other side and is seated there. All four were still playing after the heal, in both runs.
A screen that `screens` has ended comes back in the same way, and is ended again within 2 s of the heal.

**Cause.** A client learnt why its session ended only from the next door that it asked, which learns it from the session's edges. A door that reaches none of them takes the offer for a failover.

**Fix.** Just before its goodbye, the edge gives `by-operator` or `too-many-screens` in the counts of at least four sender reports, as it gives the list of live streams (`rtc/bulletin/dismissal.go`). Our clients then ask no door.
An RTCP BYE with a reason would be the usual way, but a page cannot read one. Only sessions that have asked for that list get the reports, so stock clients see no change. Other reasons need none, since every door reads them in the token.

**What is left.** The reports leave together, and are not repeated. A client that loses them all still asks a door, and so does a page that is given a new token, or whose browser does not show the reports. Only Chromium has been tried.
It then plays until the heal. That has no fix: the other side sees just what it would after that edge's death, and must seat the viewer.

**Second fix (K26 of 46529776).** Such a viewer played on after the heal too. Edges now keep their barred clients in a [replica](../replica.md), and each offers it to three others a second while it has any. An edge that learns of a bar late ends the sessions that it has given that client since.
Older sessions with the same certificate are other players, and go on. Asking the old edge again was not taken, since that needs a record of every failover and fails if that one edge has gone.
It costs each edge three small calls a second for an hour after an end, and about 300 bytes for each public session, which edges did not register before.

**Tests.** `TestAViewerThatIsEndedLearnsWhyFromItsEdgeAndAsksNoDoor`, `TestAViewerThatIsEndedInASplitStaysSo` and `TestAViewerThatGotRoundItsEndInASplitIsEndedAtTheHeal` in `internal/node`, and `e2e/browser/ended.test.js`. `TestAViewerThatIsEndedInASplitStaysSoThoughItLosesItsEdgesLastWord` is expected to fail.
On real processes, the tester's four viewers and four screens all stayed ended, in the one run after the fix.
