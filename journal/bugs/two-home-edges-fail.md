# Two home edges that fail together overfill the third

State: open

Found by: a fault campaign on real processes

**How it shows.** Eight edges of 26 seats had one stream's audience on three home edges, and two of those were killed. The third refused 12 of their 28 sessions. Two stock viewers had no video from then on, while five edges were nearly empty.

**Cause.** A session's backups are the other two homes, so all have the same survivor. Backups are chosen to have room for one edge's death only.

**Possible fix.** Make a substitute the second backup when one home could not seat everybody. It was not tried. It would put more audiences on a fourth edge.

**Test.** `TestKnownIssues/two-homes-overfill-the-third` in `internal/sim` is an expected failure.
