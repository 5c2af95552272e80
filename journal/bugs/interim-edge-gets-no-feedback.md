# An edge that serves a stock client in the interim repairs nothing

Ids: N16, N17 of f187c207

State: partly fixed

Found by: the design of [returning sessions](../returning-sessions.md)

**How it shows.** While a restarting edge is away, each lost packet freezes some stock players until the next keyframe. After about 25 s they end their sessions.

**Cause.** Those clients never select an edge of lower priority than one that they have used. Their feedback and their consent checks still go to the edge that is away.

Model testers showed it on real processes as history-13, history-14 and night-3 of f187c207. In the last, a finished rolling restart had left the sessions at their highest edge, so one death was enough.

**What is fixed.** Pion follows a nomination that has a number (draft-thatcher-ice-renomination), whatever its priority. It is sent those once its session has gone to a lower edge, and the three scripts pass.
Its release is not known, so the session still goes back to the higher edge, and still counts as covered only in the interim. `TestPionPlaysOnAfterItsHighestEdgeHasDied` holds that.

An edge that serves in the interim also sends each keyframe twice, so that a freeze ends at the next one even on a lossy path. `interim-keyframes-are-lost` holds that.

**What is left.** The number was not tried on other clients. Chromium and GStreamer play on without it, but get no repairs. For Firefox, we know of no way but a further address of higher priority, which needs another open port for each migration.

**Tests.** In `TestKnownIssues`, `an-interim-edge-repairs-nothing` shows the lost repairs. `consent-lapses-at-an-interim-edge` shows that no check is answered for 25 s while the video plays.
The simulated client does not end its session for that, so no test shows the end itself.
