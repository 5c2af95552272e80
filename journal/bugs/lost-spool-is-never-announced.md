# A recording that is lost with its spool is never announced

State: open

Found by: a model tester, in the manual

**How it shows.** Record to a bucket with one packager, while the store refuses every request. End the stream, and kill the packager. Delete its state directory, and start it and the store again. No `recording.ready` comes for that stream, so a back end that waits for one waits for good.

**Cause.** The spool had the only copy of the frames, and the only note that an event was due. A packager that starts finds unannounced recordings by [a mark in the bucket](drain-leaves-the-spool.md), which the store never took.

**What was tried.** Nothing. No fix can bring the frames back, short of a second packager. To tell of the loss, the origins would have to keep a note of each recording until its event is sent. The test would then have to move to a fleet.

**Test.** `TestAStreamIsAnnouncedAlthoughItsSpoolIsLostBeforeTheStoreHasAnyOfIt` in `internal/packager/recording` is expected to fail.
