# A backup never heard its viewer, and closed the session after 7 s

State: fixed

Found by: the audit's `TestFaultsInPairs`

**How it showed.** After an edge's death, three or four stock clients played well at their backup, and were then closed by it. The origin that died in between had no part in that.

**The trace.** Each session ended 7.0 s after its first packet from the backup, which is how long an edge bears a viewer who answers nothing. That backup had restarted 5 s before, and the sessions had changed their owner since.

**Cause,** found in the code and then shown by the test below. Each owner has a restarted edge open a standby, which *recalls* the viewer with ICE checks. The second standby replaced the first, but the first's checks went on.
Pion ignores the check at which it changes its role, so its answer to the first standby can come last. That answer routed the path to the closed standby, which then deleted the route. Media still left, but nothing from the viewer reached the session.

**Fix.** A recall ends with its standby.

**Test.** `TestALateAnswerToAClosedStandbyLeavesItsSuccessorThePath` in `rtc/transport`.
