# A turned camera lies on its side in HLS and recordings

State: open

Found by: a model tester

**How it showed.** Chromium published 320x180 at an angle of 90 degrees. WebRTC viewers saw 180x320, and ffmpeg decoded 320x180 from the HLS. Recordings are made of the same segments, and were not tried.

**Cause.** [The angle](turned-camera-freezes.md) reaches the packager with each frame, and the packager ignores it.

Nothing was tried. A fix would state the angle in the track header's matrix, and begin a new map when the angle changes. That needs a keyframe, and not every player obeys the matrix.

**Test.** `a turned camera is upright in HLS` in `e2e/browser` is expected to fail.
