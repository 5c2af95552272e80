# The recipe for two outputs crashed ffmpeg

Ids: watch-1

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** When either origin came back after a restart, ffmpeg 9.0.2 died of a segmentation fault, and took the output that was on air with it.

**Cause.** `fifo` opens the same WHIP muxer again, which crashes if an earlier offer of it had failed. The fix of the recipes had brought `fifo` in, and `apart` made a refused offer the rule.

**Fix.** Each output is a `tee` of its own inside the `fifo`. That makes a new WHIP muxer at every opening.

**Cost.** None that we saw.

**Test.** `TestAnOutputOfOneFFmpegThatIsRefusedAtFirstPlaysOnceItIsGranted` in `e2e/encoders`, which takes the command from the manual.
