# A damaged packet that reads as an SPS stops the video

State: open

Found by: `FuzzOneBadPacket`, with `-fuzz`

**How it shows.** An H.264 encoder sends its SPS and PPS only once. One of its packets is replaced by bytes that read as another SPS and the start of a keyframe. No frame follows. No damaged picture goes out.

**Cause.** Nothing shows whether the sender meant the new SPS. So the origin trusts neither it nor the old one until the sets come again, and this encoder never repeats them.

**Not tried.** Going back to the old SPS would pass damaged pictures whenever the sender had really changed it. Slices that parse under an SPS do not prove that they were made with it.

**Tests.** `TestAStraySPSCostsOneGroupIfSetsAreSentOnce` is expected to fail. `TestAStraySPSCostsOneGroupIfSetsAreRepeated` shows that other encoders are back at their next keyframe.
`FuzzOneBadPacket` does not excuse the case, so a run with `-fuzz` can still fail on it. One found it in 8 s, and two others did not in 38,000 inputs.
