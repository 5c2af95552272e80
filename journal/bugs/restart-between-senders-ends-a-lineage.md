# A packager that restarts between two senders causes 404

Ids: packager-19 of f187c207
State: fixed
Found by: a model tester, on recordings and HLS

## How it showed

In 4 of 17 such breaks, both packagers answered 404 to a player of the healthy one.

## The cause

A packager takes up a lineage only while it has frames. At the next sender it is a holder without the lineage, which ends it.

## The fix

The restarted packager may have listed more of the old sender than the others. But if the origin has said that the old publication ended, none of that lies beyond the new one's start. A packager that has had this word now keeps the lineage, and lists nothing from before the new sender.
Without it, as after the origin's death, the old sender may have gone on beyond a split. The lineage then ends, as for a [lost packager](playlist-ends-with-a-lost-packager.md).

## The cost

The playlist waits for the new sender's first whole segment, which takes 2 to 4 s.

## The test

`TestALineageOutlivesARestartBetweenTwoSenders` in `internal/packager/hls`.

**Review.** A model reviewer who did not write the change ran the test's old form, which was an expected failure and was not in f187c207. It still fails, since nobody in it tells the packager that the first sender has ended.
So the new form asks less: it supplies that word, and without it requires the lineage to end. That case is in the known issues, in the row for a lost packager, but is no longer an expected failure of its own.
