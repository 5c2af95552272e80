# A packager that restarts between two senders causes 404

Ids: packager-19 of f187c207
State: open
Found by: a model tester, on recordings and HLS

## How it showed

In 4 of 17 such breaks, both packagers answered 404 to a player of the healthy one.

## The cause

A packager takes up a lineage only while it has frames. At the next sender it is a holder without the lineage, which ends it.

## The fix

None was tried. The restarted packager may have listed more of the old sender than the others, as a [lost one](playlist-ends-with-a-lost-packager.md) may.

## The cost

None.

## The test

`TestALineageOutlivesARestartBetweenTwoSenders` in `internal/packager/hls` is expected to fail.
