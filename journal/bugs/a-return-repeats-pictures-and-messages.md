# A page that returns to a stream repeats its pictures and messages

Ids: frames-4 and frames-7 of 46529776
State: fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** A page left a stream by setting `streams`. On its return it fired messages of frames that it never showed, and up to 28 that it had fired before. If it had reconnected meanwhile and stayed away for 15 s, it showed the same long group again.

**Cause.** What the page knew of a stream went with its picture. Only the cursor was kept, for 15 s, on the false belief that no edge caches an older group. The dropped line went on collecting messages.

**Fix.** The page keeps each dropped stream's cursor and messages for good, and a dropped line collects nothing. A viewer joins at the first keyframe that it is shown, and no longer at its receiver's first frame, which may be a later one if the keyframe was repaired.

**Cost.** A stream that is added again to a newer session waits for a keyframe, also after 15 s. A return fires no event for a latest message that was fired before.

**An extra message in Firefox.** The browser test posts two messages while the page is away, and Firefox fired the first too in 4 of 26 runs. A trace of the frames, with a keyframe forced between the posts, showed the same: the page returned at that keyframe, which was still fresh in the cache, and fired its latest message with its picture, 57 ms before the next.
That is in step with what is shown, as for any joiner, so the test was wrong. Firefox's runs had unforced keyframes up to 2 s after the join, probably by its own requests, which would explain why only it failed. The test now forces a keyframe between the posts and another after them, and expects exactly the second message.

**Tests.** `e2e/browser/returns.test.js`, and `web/test/timed-data.test.js`.
