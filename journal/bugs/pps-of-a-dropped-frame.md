# The origin kept the PPS of a frame that it dropped

Ids: leads-4, leads-5 of f187c207

State: fixed

Found by: a model tester (leads)

**How it showed.** One bad frame held a stray PPS. With the id in use, no later picture decoded rightly. With another id, Chromium could no longer play the HLS.

**Cause.** The origin distrusted an SPS in a bad frame, but not a PPS, and put every PPS that it had before each keyframe.

**Fix.** `h264/vetting.go`. No picture goes out with a set that a dropped frame has changed, until a sound frame brings that set. A PPS that never came with an SPS leads only the frames that name it. Going back to the old set is not safe, since the sender may have meant the new one.

**Cost.** An encoder that never repeats its sets loses its session after such a frame.

**Tests.** `TestNoPictureGoesOutWithThePPSOfADroppedFrame`, and `FuzzOneBadPacket`, which no longer skips the case.

**Review.** A model reviewer who did not write the change found `FuzzOneBadPacket` stricter than before. Its one early return covers only inputs that it used to skip.

A second reader ran it with `-fuzz`, and it failed after 8 s. The packet `'000\xd9 A\x050\x00\x00\x01%000`, in place 1 and with the sets sent once, is a well-formed SPS and a keyframe's slice. No frame follows it.
That is the cost above, for an SPS. No wrong frame went out. The test was left as it is, and the cost is now [a known issue](stray-sps-stops-video.md).
