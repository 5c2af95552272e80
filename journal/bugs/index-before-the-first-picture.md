# An HLS index listed only audio before a sender's first keyframe

Ids: feeds-5 of 69bb8d33
State: fixed
Found by: a model tester, who connected a running encoder in the middle of a group of 250 pictures

**How it showed.** From about 6 s until the keyframe, `index.m3u8` listed only audio. Players read it once, so those that joined then never had video.

**Cause.** The packager took a stream without pictures for one without video, although its audio frames say that the sender has offered some.

**Fix.** The index waits for that picture for 15 s, which is more than the longest group that the tree keeps. The wait is bounded so that a sender without a camera is still heard.

**Cost.** Such a sender's index comes after 15 s. A player that joins between then and a still later first keyframe has only audio.
The tester also saw a false `no-sender-reports` warning at such a start. That was not looked into.

**Test.** `TestTheIndexWaitsForThePictureThatASenderHasOffered`.
