# A drain during a change of origin costs a keyframe

State: open

Found by: a model tester of feeds (feed-7)

**How it shows.** An edge drains between the drain of the origin on air and the standby's first keyframe. Viewers that move by a second session freeze for 3.7 s, where the others freeze for 1.8 s.

**Cause,** traced in part. The viewer asks just after that keyframe, and asks again 0.16 s later. That offer names its last picture correctly, but its timestamp lies 0.16 s past the keyframe, so the edge passes over it.
Where that timestamp comes from was not traced, and no fix was tried.

**Test.** `TestKnownIssues/drain-at-a-change-of-origin`.
