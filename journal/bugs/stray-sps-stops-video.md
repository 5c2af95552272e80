# A damaged packet that reads as an SPS stops the video

State: partly fixed

Found by: `FuzzOneBadPacket`, with `-fuzz`

**How it showed.** An H.264 encoder sends its SPS and PPS only once. One of its packets was replaced by bytes that read as another SPS and the start of a keyframe. No frame followed.
A test that put such a packet at every place in a group found worse. With a plausible SPS just before a keyframe, all pictures from the third keyframe after it went out with the wrong size.

**Cause.** The origin kept the SPS of a frame that it refused. It doubted that SPS only if a PPS had come with it. Later keyframes could not be read with it, and after three of those the track passed for an encrypted one.

**Fix.** `h264/replacement.go`. After a refused frame has changed an SPS, no keyframe goes out until the sender repeats its SPS, or the frame is shown to have been no keyframe.
An SPS can change only at a keyframe, and `frame_num` starts again there. So the old SPS returns if the next three reference pictures carry the old numbers on, with no packet missing,
and their numbers and timestamps do not also fit a new start. The video is then back at the next keyframe.

**Dropped on paper at first.** Going back to the old SPS because later slices parse under it. That alone does not prove that they were made with it.

**Second fix.** `h264/appeal.go`, for an SPS and a PPS alike. While a refused frame's sets are in doubt, each later picture is read twice, off the shard: with the old sets and with the new.
A sender's picture is whole under the sender's own sets. So one that is whole under the old and not under the new shows that the new ones were noise, and the old ones return. The video is back at the next keyframe.
The sender might still have meant a third set, which was damaged into the new one. But the same damage could have hit the unit's header, and no origin notices that. So this adds no new way to be wrong.
Taking the new sets when only they fit was left out, because it would add one: they may be a damaged form of the real ones.

**Wrong guess.** Only the pictures that `Recut` refused were read at first. Those after a keyframe that is disowned later are not refused, so the video came back one group late.

**Third fix.** A model tester's `-fuzz` run found an SPS with a wrong sequence number again, in 19 s. The wrong number makes a gap before the packet, and a gap ended the appeal.
But a third SPS takes effect only at a keyframe, and the next picture's `frame_num` can rule one out, as it does after any other loss. The appeal now goes on then. A PPS can change at any picture, so its appeal still ends.
Of 1,080 false keyframes with every small wrong number and timestamp, three still cost more than their group. They land just before a keyframe. `-fuzz` found nothing in two minutes, or 48,000 runs.

**What remains.**

| Case | Effect | Why |
|---|---|---|
| The pictures read with both sets, as with another quantiser or cropping, and `frame_num` does not decide | The video stops, and the session is closed after 10 s with "publish again" | No fix exists. A sender that meant the change and one that did not send the same bytes, and their pictures differ |
| Packets are lost after the bad one, and before a picture has decided. Or they are lost just before it, and it has a PPS or `frame_num` leaves room for a keyframe among them | The same | The lost packets may have held a third set |
| A stray SPS comes just before a keyframe | That keyframe's group is lost | It passes for the keyframe's own. Saving the group would mean holding its packets until it has been read twice |

**Cost.** An encoder that really changes its SPS alone, in a keyframe that is damaged, and never repeats it, now loses its session. One that sent its PPS with it already did.

**Tests.** `TestAStraySPSCostsOneGroupIfSetsAreSentOnce` and `TestNoPictureGoesOutWithTheSPSOfAFalseKeyframe` were seen to fail. `TestTheOldSPSDoesNotReturnAfterADamagedKeyframeThatChangedIt` holds the other history.
Without the second fix, `TestNoPictureGoesOutWithThePPSOfADroppedFrame` and `TestNoPictureGoesOutWithTheSPSOfAFalseKeyframe` fail. `TestNoPictureGoesOutWhileItReadsWithEitherPPS` and `TestTheOldPPSDoesNotReturnAfterALoss` hold the first two rows.
`TestAStraySPSJustBeforeAKeyframeCostsOneGroup` is expected to fail, by the third. `FuzzOneBadPacket` excuses a PPS only by the first two rows, and never an SPS. So `-fuzz` can still find an SPS of these rows.
`TestAStraySPSAfterAGapCostsOneGroup` and the last two seeds fail without the third fix, and `TestTheOldSPSDoesNotReturnAfterAGapThatHeldAKeyframe` holds the other history.

**Review.** A model reviewer who did not write the change read the changed tests. `TestAStraySPSCostsOneGroupIfSetsAreSentOnce` has its old input and final checks, and must now pass. The expected failure is a new case, which f187c207 did not test.
