# An edge that serves a stock client in the interim repairs nothing

State: open

Found by: the design of [returning sessions](../returning-sessions.md)

**How it shows.** While a restarting edge is away, each lost packet freezes some stock players until the next keyframe. After about 25 s they end their sessions.

**Cause.** Those clients never select an edge of lower priority than one that they have used. Their feedback and their consent checks still go to the edge that is away.

**Tests.** In `TestKnownIssues`, `an-interim-edge-repairs-nothing` shows the lost repairs. `consent-lapses-at-an-interim-edge` shows that no check is answered for 25 s while the video plays.
The simulated client does not end its session for that, so no test shows the end itself.
