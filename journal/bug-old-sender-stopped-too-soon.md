# Stopping a sender just after starting its successor stops the picture for a group

Ids: order-4
State: partly fixed
Found by: a model tester (the fixes to order and takeovers)

**How it showed.** A second encoder without a priority, which ignores requests, was started, and the first was stopped 0.3 or 0.7 s later. With 250 frames a group the picture stood for 7.8 s. In b88c99b it stood for 0.13 s.

**Cause.** It is the price of bug-two-ways-on-air.md. The old sender has shown pictures from after the new one's first keyframe. That keyframe and its chain may show them again, so they are dropped, and no other comes for a group.

**Fix.** The new sender bids as its handshake begins, so the old one's frames are held back. The handshake waits until the last frame on air is 250 ms old, and the first keyframe then follows it.
With the old one stopped after 700, 300 and 50 ms, the script's picture stood for 0.62, 0.61 and 0.43 s.

An encoder that ran during that wait has a backlog, and its first keyframe is older than it seems. Its later frames show that as it catches up, so they correct the keyframe's time, and it is dropped if it may repeat a picture.

**Tries that failed.** Holding back the answer to the offer was dropped on paper: a door asks another origin after 250 ms. Taking a session's pictures to be no older than its offer, as elsewhere, let a backlog through.

**Cost.** Such a handshake takes about 0.3 s longer, 0.8 s at most. If the new sender then sends nothing, viewers stand for half a second and are that far behind for up to 3 s.

**What remains.** If the first keyframe comes out of a backlog, or takes over 200 ms to arrive, the takeover is at the second as before. Pictures from before the offer have been shown by the old sender, so no use of that group is safe.

**Tests.** `TestStoppingASenderJustAfterItsSuccessorBeganLeavesAShortGap`, `TestASuccessorThatBeginsWithABacklogShowsNoPictureTwice` and `TestASuccessorThatNeverSendsCostsNoFrame` in `treesim`.
`TestStoppingASenderWhoseSuccessorBeganWithABacklogLeavesAShortGap` is expected to fail.
