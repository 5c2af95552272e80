# Two pages that passed on one remote track were taken for the same sender

State: fixed

Found by: a model tester

**How it showed.** Two Chromiums were given one offer, and each put the track that it received on a new connection. Both new offers had the same `a=msid`, which was the id from the first offer.
The door took that for `twins=`. A takeover between such pages then skips nothing, not even a trail that they state, although each has its own path and buffer. The repeat itself was not run.

**Cause.** Chromium draws the id of a track that it captures, but takes that of a remote track from the description. An offer does not say which kind it has.

**Fix.** The door no longer reads track ids. The caller's address beside the id would still be no proof, since two machines can share one. A bare page that publishes again needs `trail=0` once more, as at 1483a7da.

**Test.** `TestOnlyADrawnIDNamesASendersSource`.
