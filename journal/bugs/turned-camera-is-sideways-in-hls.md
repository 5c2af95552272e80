# A turned camera lay on its side in HLS and recordings

State: partly fixed

Found by: a model tester

**How it showed.** Chromium published 320x180 at an angle of 90 degrees. WebRTC viewers saw 180x320, and ffmpeg decoded 320x180 from the HLS. Recordings are made of the same segments.

**Cause.** [The angle](turned-camera-freezes.md) reached the packager with each frame, and the packager ignored it.

**Fix.** The track header's matrix states the angle, and the initialisation section's name has it too. A turn takes effect with the segment after the next keyframe, for which the packager asks every 2.05 s. An export has the angle that lasts longest.

**A wrong guess.** I expected a new map to turn the picture of a player that is under way. With hls.js, Chromium 156 kept the first angle through two turns. So our live player starts again when the angle on the screen changes.

**What is left.** If a camera is turned while it sends, stock players and replays keep the angle at which they began, and an MP4 has only one. Turning the pictures themselves would need an encoder in the packager.

**Tests.** `a turned camera is upright in HLS` in `e2e/browser`, which was the expected failure and now also turns the camera twice under our player, and `TestAReplayHasEachAngleOfACameraAndAnExportTheLongest`, which shows the export's limit.
