# Two encoders whose video came after their audio repeated frames across a cut

Ids: none

State: partly fixed

Found by: a model developer, in `treesim`, while tracing [the slow takeover between twins](late-video-lengthens-a-twins-takeover.md)

**How it showed.** Two gateways with `--trail 0` had separate encodings of one source, each with its video 1.8 s after its audio. The fleet was cut between them for 6 to 7.5 s.
At the heal, a viewer on the primary's side heard 0.6 to 1.0 s again, in 3 of 4 runs on real processes. In `treesim`, viewers who moved across the cut saw up to 1.7 s of pictures again.

**Cause.** A publication's lead compares its first keyframe with the newest position of the one before, which was audio. So the lead was too small by the video's lag. A measured trail happens to include that lag, but a stated or default one does not.

**Fix.** A `Candidate` notes how much later each keyframe comes than the audio of the same moment. Unless its trail is measured, it adds what `UnknownLag` does not cover. No trail becomes shorter.

**Cost.** A takeover by a sender whose video is over 0.2 s late skips the excess. The same four runs repeated nothing, and their video froze for 2.5 to 4.1 s, where it was 1.1 to 2.4 s.

**Limits, from reading.** A session's first keyframe has no audio before it, so it shows no lag. That matters only if the other sender's lag is unknown too, as between sides of a split that have never met. No test shows it.

**If only the other's video is late,** this sender's audio trails by more than its pictures. `TestAnEncoderThatFollowsOneWithLateVideoRepeatsNoAudio` failed in 9 of 12 seeds.
The `Tail` now notes how far the stream had got beyond each keyframe in the last report that lacked it, and the greater of the two lags counts. That is a lower bound, so slow reports lengthen no takeover.

**Test.** `TestTwoEncodersWithLateVideoRepeatNothingAcrossACut` in `treesim`. Without the fix, 11 of its 12 seeds fail. With it, 240 seeds pass.

**Review.** A model reviewer who did not write the change checked the new `videoLag` field of `treesim`'s senders. No older test sets it, and without it a sender delivers the same frames at the same times.
