# A drain called itself done before its packager had heard of the ends that it caused

State: fixed
Found by: a model tester, on real processes (vault-15)

**How it showed.** SIGTERM to a lone origin and packager left a live stream without playlists or `recording.ready` in 22 of 32 drains.

**Cause.** The origin left the tree before it had told of the end, so the stream still counted as live, and a live stream holds no drain up.

**Fix.** After its origin has closed the senders' sessions, a node waits until each recorded stream has ended at its packager, or has had another frame. Only then does the origin leave the tree. I first waited after that, and 8 of 12 drains still failed: the word of the end had gone with the origin.

**Cost.** Half a second for a node with both roles, and 5 s if a recorded sender elsewhere is pausing.

**Test.** `TestTheDrainOfALoneNodeEndsTheRecordingOfTheStreamThatItHasEnded`.
