# A replay's last take without video shows an earlier picture

Ids: none
State: fixed
Found by: two model testers, of the operator's tools and of fixes, as a lead

**How it showed.** A recording's last sender had only audio. Its replay went back from picture 221 of the sender before to picture 150, and held that.

**Cause.** Players stop where a rendition has nothing, so a still fills such a take. A still must be a keyframe, and with no later one it is the last before.

**Fix.** None was tried. Holding the very last picture needs takes that can be joined without a discontinuity.

**Test.** `TestALastTakeWithoutVideoShowsNoEarlierPicture` is expected to fail.

## Fixed in 0.8.0

The above describes 0.7.1. A take is black until it has a picture of its own. See [the decision](../recording-takes.md). It is shown by `TestALastTakeWithoutVideoShowsNoEarlierPicture`.
