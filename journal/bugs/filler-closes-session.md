# Filler on a still picture closed the session

Ids: frames-5

State: fixed

Found by: a model tester (the fixes to senders' frames)

**How it showed.** The picture stood for 13 s while its encoder sent filler. After 10 s the session was closed, and the sound with it.

**Cause.** Any payload but zeros counted as a frame that had failed ([no-frames.md](no-frames.md)).

**Fix.** Only coded media counts.

**Cost.** A sender that sends nothing but filler or headers is not closed, like one that sends nothing.

**Test.** `TestASessionThatMayYetGiveAFrameStays` in `internal/origin`.
