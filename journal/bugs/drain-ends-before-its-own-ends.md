# A drain called itself done before its packager had heard of the ends that it caused

State: fixed
Found by: a model tester, on real processes (vault-15)

**How it showed.** SIGTERM to a lone origin and packager left a live stream without playlists or `recording.ready` in 22 of 32 drains.

**Cause.** The stream that the drain had ended still counted as live for a moment, and a live stream holds no drain up.

**Fix.** After its own origin has closed, a node waits until each recorded stream has ended at its packager, or has had another frame.

**Cost.** Half a second for a node with both roles, and 5 s if a recorded sender elsewhere is pausing.

**Test.** `TestTheDrainOfALoneNodeEndsTheRecordingOfTheStreamThatItHasEnded`.
