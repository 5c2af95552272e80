# A page that returns to a stream repeats its pictures and messages

Ids: frames-4 and frames-7 of 46529776
State: fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** A page left a stream by setting `streams`. On its return it fired messages of frames that it never showed, and up to 28 that it had fired before. If it had reconnected meanwhile and stayed away for 15 s, it showed the same long group again.

**Cause.** What the page knew of a stream went with its picture. Only the cursor was kept, for 15 s, on the false belief that no edge caches an older group. The dropped line went on collecting messages.

**Fix.** The page keeps each dropped stream's cursor and messages for good, and a dropped line collects nothing. A viewer joins at the first keyframe that it is shown, and no longer at its receiver's first frame, which may be a later one if the keyframe was repaired.

**Cost.** A stream that is added again to a newer session waits for a keyframe, also after 15 s. A return fires no event for a latest message that was fired before.

**Tests.** `e2e/browser/returns.test.js`, and `web/test/timed-data.test.js`.
