# A damaged packet that reads as an SPS stops the video

State: partly fixed

Found by: `FuzzOneBadPacket`, with `-fuzz`

**How it showed.** An H.264 encoder sends its SPS and PPS only once. One of its packets was replaced by bytes that read as another SPS and the start of a keyframe. No frame followed.
A test that put such a packet at every place in a group found worse. With a plausible SPS just before a keyframe, all pictures from the third keyframe after it went out with the wrong size.

**Cause.** The origin kept the SPS of a frame that it refused. It doubted that SPS only if a PPS had come with it. Later keyframes could not be read with it, and after three of those the track passed for an encrypted one.

**Fix.** `h264/replacement.go`. After a refused frame has changed an SPS, no keyframe goes out until the sender repeats its SPS, or the frame is shown to have been no keyframe.
An SPS can change only at a keyframe, and `frame_num` starts again there. So the old SPS returns if the next three reference pictures carry the old numbers on, with no packet missing,
and their numbers and timestamps do not also fit a new start. The video is then back at the next keyframe.

**Dropped on paper.** Going back to the old SPS because later slices parse under it. That does not prove that they were made with it.

**What remains.** The video still stops, and the session is closed after 10 s, where a real change would look the same:

- a keyframe or a loss comes before the third picture;
- the bad packet is within two pictures of a zero of `frame_num`;
- it changes a PPS too, which a sender may do at any picture.

**Cost.** An encoder that really changes its SPS alone, in a keyframe that is damaged, and never repeats it, now loses its session. One that sent its PPS with it already did.

**Tests.** `TestAStraySPSCostsOneGroupIfSetsAreSentOnce` and `TestNoPictureGoesOutWithTheSPSOfAFalseKeyframe` were seen to fail. `TestTheOldSPSDoesNotReturnAfterADamagedKeyframeThatChangedIt` holds the other history.
`TestAStraySPSJustBeforeAKeyframeCostsOneGroup` is expected to fail. `FuzzOneBadPacket` does not excuse what remains for an SPS, so a run with `-fuzz` can still fail on it.

**Review.** A model reviewer who did not write the change read the changed tests. `TestAStraySPSCostsOneGroupIfSetsAreSentOnce` has its old input and final checks, and must now pass. The expected failure is a new case, which f187c207 did not test.
