# A rotation stops the HLS players whose tokens a site has signed

Ids: keeper-3 of 69bb8d33
State: open
Found by: a model tester, who rotated the secret of a fleet with `--token-keys`

**How it showed.** At step 3 hls.js stopped for good with a valid token: live with "media sequence mismatch", and in a replay with 403 for each segment.

**Cause.** Segments' addresses are signed by the secret. Its removal changed those that a playlist had listed, and voided those that a player held.

**A fix that was undone** (ab50554e). With `--token-keys`, a removed secret went on signing the files from up to a minute after its removal, and the same playlist had the new key for later ones. The tester's script passed.
But whoever had a leaked secret could then fetch every recording for a day after the rotation, which is the one means of shutting such a person out. That is worse than a player which must be loaded again.

**What is left to try.** Addresses that are signed for their viewer, and checked against its token. That would also end [a revoked holder's replay](ended-replay-outlasts-its-token.md), but caches would need new rules.

**Test.** `TestAnHLSPlayerWithASitesTokenOutlastsARotation` is expected to fail.
