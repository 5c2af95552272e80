# Two kinds of hole went unnamed, and a goodbye was vouched for on old state

State: fixed

Found by: model testers of the fixes of recordings, as leads. The tests below were the first to show them.

| How it showed | Cause | Fix |
|---|---|---|
| Another packager's take filled all but 0.4 s of a hole, and none was listed | What was left of a hole counted only from 0.5 s | It counts from 0.25 s, the shortest time that a replay fills |
| Frames were lost, and no segment of that stream followed. A drain did not wait, and the hole was never stored | A hole was written only before the stream's next job | Holes are also written every 5 s and at the stop, and a drain waits for those of a stream that has no segments coming |
| An origin that had just started or woken told a packager that a stream had said goodbye, which releases `recording.ready` | It answered from its disk, though the stream may have begun again elsewhere | It answers so only within 10 s of a round in which it could send events |

**Cost.** A long run of lost frames takes a line of the journal every 5 s. In a suspected split, `recording.ready` can wait for an origin's first round.

The same list said that the stamp in `.lock` is never synced. The first is, by reading, and an older stamp only makes a packager answer for more time.

**Tests.** `TestWhatAnotherTakeLeavesOfAHoleIsNamed` and `TestAHoleThatNoSegmentFollowsIsOwedUntilItIsStored` in `packager/recording`, and `TestAnOriginVouchesForAGoodbyeOnlyOnFreshWordOfTheOthers` in `ops/webhook`.
