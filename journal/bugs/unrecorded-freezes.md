# Three freezes that the known issues listed without a record

State: open

Found by: the test that holds docs/known-issues.md to this folder

**How they showed.** The list of known issues had these rows, and no open bug's file described them:

- A stock player's link loses all of its feedback for over 1.2 s while its edge is short of room. The edge stops sending until the player answers an ICE check.
- A lossy uplink has an outage that outlasts the sender's retransmission buffer, and the video freezes for a second keyframe interval.
- All feedback from viewers stops as a crowd arrives, and the edge does not notice that its path is full.

**Cause.** The rows are all that is known. Nothing was tried.

**Test.** None is known to show them.
