# A GStreamer session that had waited put old media on air

Ids: player-2, seal-2, seal-4, coda-1, coda-2

State: fixed

Found by: a model tester (the player and senders)

**How it showed.** One of `feed.py`'s two sessions waited on 503 for 30 s. When it got its origin, viewers saw up to 30 s again.

**Cause.** `webrtcbin` blocks its input until it is connected, and the queue before it held 10 MB. An origin takes a sender's first frames for live.

**Fix.** `whip.py` drops each session's media before `webrtcbin` until it has connected. A bound on the queue was not built: it would leave the packet that `webrtcbin` itself holds.

**Cost.** The encoder's opening keyframe is dropped too, so a stream begins at the next one or at the origin's first request, about 2 s later.

**Test.** `TestAFeedThatHasWaitedForAnOriginSendsNoMediaFromTheWait` in `e2e/encoders`. Without the fix it sent 15 s of media in 2.6 s. The script passes.

## The fix threw recordings and opening keyframes away (seal-4, seal-2)

A source that is not live is paced only by webrtcbin, so it ran to its end during the handshake. And a live one lost its opening keyframe: it began late, and a standby was warned of `no-keyframes`.
`whip.py` now drops only what would run on anyway, and asks the encoder for a keyframe as it connects. That also takes back the later start, unless the source is encoded elsewhere.
`TestGStreamersEncoderOpensWithAKeyframeFromACameraOrARecording` in `e2e/encoders` fails for both without it.

## A race in that fix, and its cost (coda-1, coda-2)

The picture's and the sound's threads loaded `Gst.Query` at the same moment, and in 2 starts of 44 every packet then raised an error. The classes are now loaded first. Alone, the race showed in 5 runs of 25, and in none with that.
It has no test, since it cannot be made to show steadily.

A recording that paces itself, with `clocksync` or `identity sync=true`, passes for live. If it is not encoded again, it begins at its next keyframe.
