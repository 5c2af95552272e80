# Stopping a sender just after starting its successor stops the picture for a group

Ids: order-4; N36 of f187c207
State: partly fixed
Found by: a model tester (the fixes to order and takeovers)

**How it showed.** A second encoder without a priority, which ignores requests, was started, and the first was stopped 0.3 or 0.7 s later. With 250 frames a group the picture stood for 7.8 s. In b88c99b it stood for 0.13 s.

**Cause.** It is the price of two-ways-on-air.md. The old sender has shown pictures from after the new one's first keyframe. That keyframe and its chain may show them again, so they are dropped, and no other comes for a group.

**Fix.** The new sender bids as its handshake begins, so the old one's frames are held back. The handshake waits until the last frame on air is 250 ms old, and the first keyframe then follows it.
With the old one stopped after 700, 300 and 50 ms, the script's picture stood for 0.62, 0.61 and 0.43 s.

An encoder that ran during that wait has a backlog, and its first keyframe is older than it seems. Its later frames show that as it catches up, so they correct the keyframe's time, and it is dropped if it may repeat a picture.

**Tries that failed.** Holding back the answer to the offer was dropped on paper: a door asks another origin after 250 ms. Holding the old sender back at once let a backlog through: with no frame shown since the offer it passed for gone, and the new pictures for no older than the offer. The bid now waits for one such frame.

**Cost.** Such a handshake takes about 0.3 s longer, 0.8 s at most. If the new sender then sends nothing, viewers stand for half a second and are that far behind for up to 3 s.

**What remains.** The fix does not help ffmpeg, nor a sender whose first keyframe comes out of a backlog or takes over 200 ms to arrive. They take over at their second keyframe, as before.

## Why no fix is possible

Measured on ffmpeg 9, with `-re` and with a live source: it encodes its first picture before it offers, and sends all that has piled up as the handshake ends. By the time that any node hears of it, the old sender has shown that instant.
If the two have one source, the keyframe and the frames after it are repeats; if not, they are new; and the packets are alike in both. No frame of the group can be decoded without them, and ffmpeg makes no keyframe when asked.
Closing its session would bring a new keyframe only if a loop restarts it, 30 s later. So the choice is a repeat or a wait, and order comes first. A sender that takes no requests is spared the wait in its handshake.

**Tests.** `TestStoppingASenderJustAfterItsSuccessorBeganLeavesAShortGap`, `TestASuccessorThatBeginsWithABacklogShowsNoPictureTwice`, `TestASenderThatIsKilledAndBackAtOnceStartsAtItsFirstKeyframe` and `TestASuccessorThatNeverSendsCostsNoFrame` in `treesim`.
`TestStoppingASenderWhoseSuccessorBeganWithABacklogLeavesAShortGap` is expected to fail.
