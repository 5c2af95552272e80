# feed.py lost RTMP's audio, and never reopened a session

State: fixed

Found by: a model tester (a streaming engineer's trial)

**Audio.** Chromium concealed 38 to 40% of the audio that came by RTMP, with no packet lost. FLV stamps in whole milliseconds, and `opusenc` passed
that rounding on: its packets of 960 samples stepped by 943, 944 and 993 ticks. Chromium discards a packet that overlaps the one before.
With `perfect-timestamp=true` the encoder counts samples, and follows its input again only when that is 40 ms away. Chromium then concealed 0%.

**Sessions.** The program exited, for its loop to start it again, only once every session had ended. So after one origin's restart it ran on without
a standby, and the next restart took the stream off the air for 7 s. A `webrtcbin` cannot begin a second DTLS session, so `whip.py` now replaces the element.
It first drops the element's input for a second, since a buffer that is inside it as it stops would stop the queue before it too.

`TestAFeedStampsRTMPsAudioEvenlyAndReopensALostSession` covers both.
