# Viewers skip a trail if their sender restarts as their edge dies

Ids: N21 of f187c207

State: open

Found by: the audit's `TestFaultsInPairs`

**How it showed.** An origin was killed, and its senders published again. A viewer joined 0.4 s later, and its edge was killed just after that. It migrated, passed over a keyframe that came 1.7 s later,
and had its first video after 3.7 s, which breaks P4. Its stream with groups of 8 s took 8.0 s.

**Cause,** from the code. A backup does not know the viewer's last frame, so it orders the new publication by time alone. That skips the sender's trail, which is 2.5 s unless it is stated.

**Option, not built.** The backup knows which publication the failed edge followed. If it carried that one too, it could bound what was sent by that publication's clock, and would need no trail. A wrong bound repeats pictures.

**Test.** `TestKnownIssues/a-sender-restarts-as-an-edge-dies`.
