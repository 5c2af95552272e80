# A turned camera froze

State: fixed

Found by: a model

**How it showed.** A Chromium sender's frames began to carry a rotation. Of the next 120, its viewer showed none.

**Cause.** The answer left out `urn:3gpp:video-orientation`. libwebrtc then wants upright frames from its source, and drops those that Chromium does not turn.

**Fix.** An origin accepts the extension from Chromium alone, since other senders turn their pictures themselves, which suits HLS and recordings too. The angle travels in two flags of a chunk, and an edge writes it on each packet of a turned frame.

**Cost.** A browser's answer has one more line for each video. A turned keyframe has no room for the playout delay beside a publication's name, so every other turned frame states that.
In a drain, a turned keyframe with two CSRCs has no room for the angle, and one picture is shown on its side. Edges of 0.7.1 show all such pictures on their side, where they used to freeze. [HLS and recordings](turned-camera-is-sideways-in-hls.md) have a file of their own.

**Tests.** `a camera that is turned while it sends is shown upright` in `e2e/browser`, and `TestATurnedFrameSaysSoWithinTheLongestHeader`.
