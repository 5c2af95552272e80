# A stream with AV1 alone fails beside edges of 0.7.1

State: fixed
Found by: a model tester, by reading 1483a7da. Real processes showed the refusal and the ended sessions. The crash needs a request within a very short time, and one drain of 40 viewers at 15% loss did not show it

| Fault | Cause | Fix |
|---|---|---|
| A browser that offers AV1 was told `unsupported-codec`: "game is sent as unknown" | The door asked an older edge first, and took its word for the fleet's. So it was for a viewer with only VP8, of a stream in H.264 and VP8 | The door searches again, beginning with a newer edge. If those are full it says `unavailable` |
| An older edge could crash at a hand-over | It takes up the frames before `Place.Last` for repairs, without a look at their codec. A request that comes before it has closed the session indexes an array of four with AV1's number | For newer codecs that frame travels in `Place.Newer`, which 0.7.1 skips |
| A stock viewer's session ended when its edge drained or died | Its first backup could be an older edge, which ends a session whose codec it lacks | Such a session prefers backups of this release |

**What remains.** A door of 0.7.1 still passes an older edge's refusal on. A session whose only backups are older is still ended at a migration, and our clients then ask again.
Neither can be changed from this release, and neither touches a stream that has an H.264 ladder too. The manual says to send AV1 alone only once the upgrade is over.

**Tests.** `TestAnOlderEdgesWordOnCodecsIsNotTheFleets`, `TestOnlyANewerHeirGoesOnBehindAFrameOfAV1`, `TestASessionNeedsANewerEdgeUnlessItPlaysAFirstLadderThatOlderOnesKnow` and `TestASessionThatOlderEdgesCannotServeIsBackedUpByNewerOnes`.
