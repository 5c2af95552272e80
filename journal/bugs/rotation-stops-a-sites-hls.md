# A rotation stopped the HLS players whose tokens a site had signed

Ids: keeper-3 of 69bb8d33
State: fixed
Found by: a model tester, who rotated the secret of a fleet with `--token-keys`

**How it showed.** At step 3 hls.js stopped for good with a valid token: live with "media sequence mismatch", and in a replay with 403 for each segment.

**Cause.** Segments' addresses are signed by the secret. Its removal changed those that a playlist had listed, and voided those that a player held.

**Fix.** With `--token-keys`, a removed secret still signs the files from up to a minute after its removal, by the time in their names. The same playlist has the new key for later files, so no listed address changes.
Keeping the old key for all files would have left the live stream open to whoever had a leaked secret.

**Cost.** In such a fleet a leaked secret opens the earlier media for a day, or until the restart that the manual asks for after a leak. That restart still stops a replay from before step 2.
A live player still stops if its stream's names are over a minute ahead of the clock, to which each earlier publication adds 2 s. It can also stop if it changes packager about a minute after step 3, since each has its own time for that.

**Tests.** `TestAnHLSPlayerWithASitesTokenOutlastsARotation`, `TestARemovedSecretSignsOnlyEarlierFilesAndOnlyForADay` and `TestAFilesNameGivesTheTimeOfItsLatestFrames`.
