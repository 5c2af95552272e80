# With UDP blocked on a long path, the Go client dropped good sessions

Ids: core-6

State: fixed

Found by: a model tester (core)

**How it showed.** At a 300 ms round trip, the first picture took 4.8 s and a move 5.5 s. They now take 2.2 and 2.8 s.

**Cause.** A session had 1 s for its first answer, however long the offer had taken. Over TCP that answer needs 400 ms and two round trips.

**Fix.** The wait follows the offer's time up to 1.75 s. The publisher allows twice its offer's time.

**Cost.** Behind a slow door, an edge that cannot be reached costs up to 0.75 s more.

**Test.** `TestTCPIsReachedWithinTheFirstSession` in `internal/client/viewer`, which has gained a long path.
