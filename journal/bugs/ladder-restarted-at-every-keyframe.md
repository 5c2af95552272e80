# A ladder restarted ffmpeg at every keyframe

State: fixed

Found by: a model tester of recordings, HLS and the gateway (reel-1)

**How it shows.** A source that lacked three pictures after each keyframe had 9 ffmpeg processes in 16 s, and froze for 0.5 s at each. No release had this bug.

**Cause.** [The rule that follows a rise of the frame rate](ladder-kept-its-first-format.md) compared each group with a child's first six pictures. Every child begins at a keyframe, so every one saw the same slow start.

**The fix.** The latest group's rate outlives a child. A start counts as no slower than the slower of the group before it and the group that it begins.

**Cost.** Such a source still has one needless restart, at its second keyframe. One whose groups differ by over 30% has more: OpenH264's own skipping gave 2 processes in 16 s, where it had given 7. Its ffmpeg may learn too low a frame rate, and then the layers exceed their bitrates. That was not measured.

**Test.** `TestPicturesSkippedAfterEachKeyframeCostAtMostOneChild`.
