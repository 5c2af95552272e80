# A replay with from= lacked a lower layer's first seconds

State: fixed
Found by: a model tester's soak, on real processes

**How it showed.** A sender's low layer had paused, so its keyframes no longer lay beside the top layer's. Replays of it from a time lacked 20 and 8 pictures that were over 2 s after that time. Earlier campaigns' replays that lacked 17 and 2 pictures were probably the same.

**Cause.** All renditions of a clip begin at the top layer's keyframe. Another layer was black until its own next one.

**Fix.** Such a layer begins at its own keyframe before, and the pictures up to the clip's start take next to no time, as in a still. Beginning all layers at the earliest keyframe would have made the top layer black instead. Borrowing the top layer's entries would have changed the numbers, and broken `max_layer`.

**Cost.** Such a player fetches up to one more group, and ffmpeg shows it. A layer whose group is interrupted by a pause is still black until its next keyframe.

**Test.** `TestAClipOfALowerLayerHasItsPicturesAlthoughItsKeyframesLieElsewhere`. ffmpeg, hls.js and Chromium's own player each decoded all 360 pictures of a real one.
