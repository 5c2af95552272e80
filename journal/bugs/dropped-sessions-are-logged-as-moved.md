# The session log says `moved` of sessions that were dropped

State: fixed

Found by: a model tester of the operator's tools (state-18)

**How it showed.** The only edge was stopped. All 12 lines said `moved`, and no viewer had another session.

**Cause.** An edge wrote `moved` for every viewer that it had told to leave.

**Fix.** It writes that only if other edges had room, and the viewer then ended the session itself, as our clients do once the next one plays. Otherwise it writes `closed`.

**Cost.** An edge never hears of a viewer's next session. So one that the edge closes first, such as a stock player's, is `closed` even if its viewer comes back. A viewer who gives up just then still counts as `moved`.

**Test.** `TestASessionIsLoggedAsMovedOnlyIfItHas`.
