# A commentary drifts in HLS at each restart of an AV1 feed

Ids: feeds-3 of 69bb8d33
State: open
Found by: a model tester

**How it showed.** With the default trail, the commentary was 0.2 s off at first, 2.1 s after one restart of the encoder, and 4.1 s after two. It was then withdrawn. With H.264 it stayed at 0.2 s.

**Cause.** By reading: the gateway holds an AV1 feed back until its second keyframe, and then sends 2 s in a burst. An origin places each stream by when its first frame arrives. The video skips its first group for the trail, and the commentary begins at its oldest packet. So this came with the holding back.

**What was tried.** Not holding the commentary back. It was then 1.9 to 2.4 s off from the very start, so that was undone. Holding a feed back only when its stream is not on air, or placing both by their capture times, is left to try.

**Test.** None is expected to fail on it yet. It needs real ffmpeg, two restarts and a packager.
