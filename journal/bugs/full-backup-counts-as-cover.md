# Sessions counted as covered that would not have outlived their edge

State: fixed

Found by: model testers of the fleet's state, of operating and of earlier leads

The finds are state-11 of f187c207, and the counts in night-3, leads-6 and connect-1. `status` said 100%, and 4 of 16 viewers migrated.

**Cause.** A session counted once a backup had its keys and there was an arbiter. That ignored the backup's room and feed, whether it reached the arbiters, and whether the client would select it.

**Fix.** `backup/coverage.go` asks `lineup.takes`, as the choice of an heir does, and shares each backup's room out. Stock sessions that have only lower places left are counted apart. Silent viewers, who have no seat, are left out (heir-4).

**Cost.** Each report and scrape looks over the edge's sessions once.

**Test.** The schedules `cover-needs-room` and `cover-in-the-interim`.

**Review.** A model reviewer who did not write the change found `expectLiveness` and the wait for cover in `e2e/migration` as strict as before. They add the two figures into which the old one was split, and still require every session.
