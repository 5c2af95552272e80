# Viewers had neither a picture nor a reason

Ids: clients-18, record-4

State: fixed

Found by: model testers (clients; record)

**How it showed.** With no edge's media port in reach, or only a full edge, `OnRefusal` was never called. Nor was it for one stream of two that had no sender.

**Cause.** A grant turned `door-busy` off, and nothing took its place. `Spillway-Not-Live` was parsed and dropped.

**Fix.** At 2.8 s, a viewer that was granted a session and hears no edge says `no-connection`, in the Go client and the player. The Go client passes `not-live` on for single streams.
The lab accepts the new reason as no excuse. The simulation accepts it while the viewer's edge is under a fault and no other is under half busy: it failed `medley` 45 and 62 for a reason that was true and in time.
An independent check found that rule as strict as P4, though another edge that is over half busy may still have had room.

**Cost.** None.

**Tests.** `TestEdgesThatCannotBeReachedAreNamedInTime` in `internal/client/viewer`; `TestAStreamWithoutASenderIsNamed` in `e2e/field`; one in `e2e/browser/recovery.test.js`.
`web/test/reasons.test.js` required that there be no reason after a grant, and now requires this one.
