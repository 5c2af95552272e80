# feed.py lost RTMP's audio, and never reopened a session

State: fixed

Found by: a model tester (a streaming engineer's trial)

**Audio.** Chromium concealed 38 to 40% of the audio that came by RTMP, with no packet lost. FLV stamps in whole milliseconds, and `opusenc` passed
that rounding on: its packets of 960 samples stepped by 943, 944 and 993 ticks. Chromium discards a packet that overlaps the one before.
With `perfect-timestamp=true` the encoder counts samples, and follows its input again only when that is 40 ms away. Chromium then concealed 0%.

**Sessions.** The program exited, for its loop to start it again, only once every session had ended. So after one origin's restart it ran on without
a standby, and the next restart took the stream off the air for 7 s. A `webrtcbin` cannot begin a second DTLS session, so `whip.py` was made to replace the element.
It first dropped the element's input for a second, since a buffer that is inside it as it stops would stop the queue before it too.

**That fix had a bug of its own.** Its test failed once in CI, and then once in about 45 local runs. A dump of the threads showed the new `webrtcbin` still waiting to ask for negotiation,
and the whole pipeline had stopped reading its source, so the healthy session had no media either. The first guess, from the encoder's many "connection refused" lines, was a race at the test's start.
Those lines came after the stall. What blocked inside GStreamer was not traced.

**Now** `feed.py` is gone, and `whip.py` opens one session and never changes a running pipeline. [The gateway](../ingest-gateway.md) has the job.
`TestIngestPlaysEachEncodersFeed` checks that RTMP's audio is evenly stamped, and `TestIngestOutlivesEachOriginInTurn` that each session is reopened.
