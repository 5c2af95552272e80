# A standby at the primary's origin had no metrics, and paged as it took over

Ids: shift-6

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** Its losses raised no warning. After a clean takeover `SpillwaySenderLosingFrames` paged.

**Cause.** A stream's series at an origin were those of its first sender. At a takeover the counters leapt to what the standby had counted in its whole life.

**Fix.** A sender with a priority has series of its own, under the label `priority`, and the alerts match on it.

**Cost.** More series. A query of one's own that matches them by `stream` alone can get two for one origin.

**Tests.** `TestAStandbyAtThePrimarysOriginHasSeriesOfItsOwn` in `node` and a case in `deploy/alerts_test.yml`, both seen to fail without the fix.
