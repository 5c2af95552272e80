# A replaced session that migrates is never ended

State: fixed

Found by: a model tester of migration

The find is migrate-9 of f187c207. Both sessions played after 60 s, on two seats.

**Cause.** The pair and its timer were in a map of one node's session service.

**Fix.** They are now part of the viewer (`edge/replacement.go`) and of `backup.State`. The two sessions get the same backups, so the older one's edge always has the newer or stands by for it, and knows whether the viewer has ended it.
If it knows nothing of the newer, it keeps the older, which may be the viewer's only one.

**Cost.** In a fleet with many streams, a replacement's backups may not be its streams' home edges.

**Test.** `TestAViewerThatKeepsBothSessionsLosesTheOldOne` in `internal/node`.

**Review.** A model reviewer who did not write the change found that `TestAViewerThatKeepsBothSessionsLosesTheOldOne` kept its three cases and its check that a seat is shared once, when it moved to `internal/node`. It no longer looks at the door's table of pairs, which is gone.
