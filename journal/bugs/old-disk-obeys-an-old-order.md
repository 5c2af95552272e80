# A packager on an old state directory obeys an old order for a moment

State: fixed
Found by: a model tester, in [the outside check](../outside-check-0.8.md)

**How it showed.** A recording is started through the API, the state directories are copied, and the recording is stopped. The packager and one of two origins are then restarted on those copies. In two runs of three, the packager recorded again. In the one that was examined it wrote about 0.15 s, and logged a hole that "the packager was not running". Its API gave the later order throughout.

**Cause.** A node only waited to be offered the orders, which takes up to 2 s, and obeyed its own disk meanwhile. An empty disk did the same by its flags. In the other direction, a packager that had missed a start could lose its first seconds.

| Option | Verdict |
|---|---|
| Ask the fleet before joining the tree | Loses 1.5 s of video whenever one origin is silent |
| Hold all frames until the orders are known | Live HLS would wait too |
| **Hold only the work for the recorder** | Chosen |

**Fix.** At its first work for the recorder, a packager pulls the orders from all origins and packagers. Segments, gaps and losses wait in memory meanwhile, and are then judged by the latest orders (`packager/catch_up.go`).
It waits for a silent node only as long as one call does. If every node that knows of a stop is silent, it records until one is back, since video cannot be had again.

**Origins** needed no change. A sender must be steady for 6 s before it displaces another, and the orders are offered every 2 s.

**Tests.** `TestAPackagerOnAnOldOrEmptyDiskRecordsWhatTheLatestOrderSays`, and `TestAnOriginOnAnOldDiskPutsNoStandbyOnAirThatIsNoLongerChosen`, which passed before too. Both are in `internal/node`.
