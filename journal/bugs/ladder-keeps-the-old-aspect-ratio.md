# A ladder keeps the old shape when only the aspect ratio changes

Ids: socket-2, of 7c3d1276
State: fixed
Found by: a model tester of clients and connectors

**How it showed.** A feed of 720 by 576 went from 4:3 to 16:9, and Chromium went on showing it at 4:3.

**Cause.** The gateway started a new ffmpeg only at a change of width or height.

**Fix.** It also compares what MPEG-2, H.264 and HEVC headers say of the aspect ratio.

**Cost.** Each such change freezes the video briefly, as a change of size does.

**Test.** `TestANewAspectRatioAtTheSameSizeNeedsANewChild`.
