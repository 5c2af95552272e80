# Reading one sender's slices froze every stream of its origin

Ids: gate-1

State: fixed

Found by: a model tester (the fixes to origins and handshakes)

**How it showed.** ffmpeg sent a still slate without `-re`. Another stream's viewer got 4 frames of 300.

**Cause.** The fix of cut-frame.md reads a picture's last slice, on the shard that all senders share. That costs by macroblocks, and 90 bytes can stand for 8,160 of them. Nothing bounded it.

**Fix.** Each layer has a tenth of a core for reading, and a second's lead. Past that its pictures pass unread.

At first that was measured by the clock. A machine that stood still for 100 ms within one slice spent the lead, and the next pictures passed unread, cut or not. Now the reader counts its macroblocks, bits and CABAC decisions.
On four 1080p clips the count came to 0.6 to 1.1 times the time taken. A slower core gives a larger share of itself.

**Cost.** A layer over that budget is judged by its markers alone, for some pictures.

**Later.** The budget is gone, since it let pictures pass unread. [Workers](../proving-pictures-whole.md) now take turns of 1 ms, so such a sender delays only itself.

**Test.** `TestASenderWithABacklogToReadDelaysOnlyItself` in `internal/origin`.
