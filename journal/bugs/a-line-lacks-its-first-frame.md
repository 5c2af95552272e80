# After an edge's death, lines lack the first frame and layer seconds

State: fixed

Found by: a model tester of the operator's tools (state-21)

**How it showed.** Viewers watched for 20 s, and their edge was killed. Of 12 lines, 7 had no `first_frame_ms`, and `layer_seconds` held 154 of 304 seconds.

**Cause.** A backup's copy of the history was from before the first frame. For a thin stream it was renewed only every 30 s.

**Fix.** An edge sends the state again when the main picture's layer is not the one in that copy. It waits until the copy is 2 s old for the first picture, and 10 s for a later change.

**Cost.** One more state goes to the backups for each join, and at most one every 10 s for a viewer whose layer keeps changing. That was not measured. An edge that dies in a session's first 2 to 3 s can still take its first frame's time with it.

**Test.** The schedule `lines-after-a-death`.
