# A confirmed message is overtaken at a takeover

State: open

Found by: reading, during [an earlier fix](messages-had-no-owner.md). The test below was the first to show it.

**How it shows.** Run two origins, with the primary at one and the standby at the other, and two edges. Hold all calls to and from the standby's origin for 8 s, and cut one edge's feed from the primary's. Post a message at the primary's origin, and stop the primary. Post a second at the standby's origin 3 s later. Both get 204. The viewers of the edge that was cut get only the second, also after the heal.

**Cause.** The first post counts once any child has taken its frame, although the standby's origin lacks it. That origin then numbers the second without knowing of the first. When the copy comes, it is marked as overtaken, and is never sent.

| Option | Verdict |
|---|---|
| Send the overtaken message late | Viewers get the two out of order, and end with different latest messages |
| Refuse a post unless every origin has it | No post is taken while one origin hangs |
| Wait until every edge has the frame | No post is taken while one edge hangs |

None was built, since each breaks another promise.

**Test.** `TestAMessageJustBeforeATakeoverIsNotOvertakenAtTheNextOrigin` in `internal/node` is expected to fail.
