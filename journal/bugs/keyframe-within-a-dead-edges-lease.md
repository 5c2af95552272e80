# A keyframe that comes within a dead edge's lease is passed over

Ids: N14 of f187c207

State: open

Found by: the design of migration

**How it shows.** A sender that ignores requests makes a keyframe 150 ms after an edge has died. That edge's viewers freeze for a whole group, 2.2 s in the test.

**Cause.** The edge may have sent that keyframe before its lease ended. Edges guard keyframes with a renewal only where groups are over 2.5 s long and the backups are near, since that delays each keyframe.

**Test.** `TestKnownIssues/a-keyframe-follows-a-death`.
