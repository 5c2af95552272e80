# Reading one sender's slices froze every stream of its origin

Ids: gate-1

State: fixed

Found by: a model tester (the fixes to origins and handshakes)

**How it showed.** ffmpeg sent a still slate without `-re`. Another stream's viewer got 4 frames of 300.

**Cause.** The fix of bug-cut-frame.md reads a picture's last slice, on the shard that all senders share. That costs by macroblocks, and 90 bytes can stand for 8,160 of them. Nothing bounded it.

**Fix.** Each layer has a tenth of a core for reading, and a second's lead. Past that its pictures pass unread.

**Cost.** A layer over that budget is judged by its markers alone, for some pictures.

**Test.** `TestReadingSlicesTakesATenthOfACoreAtMost` in `origin` holds the budget. The find's script shows it on real processes: 300 frames of 300.
