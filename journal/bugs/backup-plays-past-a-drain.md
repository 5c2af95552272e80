# A backup played past a drain's cursor, and the next edge repeated those frames

State: fixed

Found by: the lab, at [500,000 viewers](../half-a-million.md)

**How it showed.** About ten of our clients decoded up to 12 frames a second time. Each had been told to leave its edge, had then migrated, and had opened a new session that took over a second to start.

**Cause.** An edge that tells a viewer to leave promises to stop at the first keyframe past a cursor, and dismisses the session's backups. These edges were so congested that a backup took the session over first, and it played on.
The client still trusted the promise. The next edge began at that keyframe and stamped it as live, so it passed for new. This was inferred from the records, which do not hold the cursors.

**Fix.** Every frame of a leaving edge carries its cursor. A frame past the cursor that lacks it voids the promise. The Go client then stays at the backup or, if its next session is under way, shows nothing past the point at which that begins.
The player goes back to the rule that it has for an edge that gave no cursor.

That kept the frames from the decoder, but not from the wire. An edge now [makes the promise only once no backup can take over](evening-out-beside-a-cut-edge.md). The clients' rule stays for edges of release 1483a7da.

**Tests.** `TestABackupThatPlaysPastADrainShowsNothingThatTheNextEdgeSends`, seen to fail without the fix, and the rule's own case in `web/test/cursor.test.js`. No browser has been taken through the whole sequence.
