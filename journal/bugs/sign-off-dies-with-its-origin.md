# A stream that had signed off paged if its origin stopped before the next scrape

Ids: desk-7 of bee984ae

State: fixed

Found by: a model tester of the operator's tools

**How it showed.** A sender closed its session, and its origin was restarted a second later. `SpillwayStreamOffAir` fired.

**Cause.** Only that origin's memory had the sign-off, and Prometheus never saw it.

**Fix.** A draining node leaves its sign-offs, and those that it has inherited, to three other nodes. They report the same series for the rest of the two minutes.

**Cost.** One round of calls in such a drain, beside the audience's counts. An origin that crashes in those seconds still pages, as its death does anyway.

**Test.** `TestAStreamsEndOnPurposeOutlastsARollingRestart` in `node`.
