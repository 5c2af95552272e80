# A stream was listed a moment before an offer for it could be granted

Ids: none

State: fixed

Found by: the test `TestSequenceNumbersWrap` in `e2e/field`

**How it showed.** The test waited until the stream was listed, asked for it, and once heard that the edge had no keyframe. It did not repeat in 48 further runs.

**Cause.** By reading: since lists keep a stream through a change of sender, they name one as soon as its publication has begun. Its first keyframe reaches the edge some milliseconds later.

**Fix.** An edge holds an offer for up to 200 ms, if none of its streams can start yet and one has begun.

**Cost.** If that keyframe does not come, the refusal is 200 ms later. This change came after [the last checks](../last-checks.md).

**Test.** `TestAnOfferWaitsOnlyForAFirstFrameThatIsOnItsWay` in `node` covers the wait. No test forces the race itself.
