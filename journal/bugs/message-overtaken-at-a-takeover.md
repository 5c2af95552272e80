# A confirmed message was overtaken at a takeover

Ids: K16 of 46529776

State: fixed

Found by: reading, during [an earlier fix](messages-had-no-owner.md). The first test below was the first to show it.

**How it showed.** Run two origins, with the primary at one and the standby at the other, and two edges. Hold the calls between the origins for 8 s, and cut one edge's feed from the primary's. Post a message at the primary's origin, and stop the primary. Post a second at the standby's origin 3 s later. Both got 204. The viewers of the edge that was cut got only the second, also after the heal. Without a second post, they and all newcomers lacked the first for as long as the cut lasted.

**Cause.** The first post counts once any child has taken its frame, although the standby's origin lacks it. The two keepers had it, but they offer a log only while no origin has it, and no door read from them. So the standby's origin numbered the second without knowing of the first.

| Option | Verdict |
|---|---|
| Send the overtaken message late | Viewers get the two out of order, and end with different latest messages |
| Refuse a post unless every origin has it | No post is taken while one origin hangs |
| Wait until every edge has the frame | No post is taken while one edge hangs |
| Read the keepers at every post for which an origin is silent | An origin 600 ms away always counts as silent, so each post could take that much longer |
| **Read them at a sender's first post, and copy through them** | Chosen |

**Fix.** While any origin is silent, a door reads the keepers before the first post since a sender went on air, and brings its origin what they have. If none answers, it says 503. An origin that cannot reach another sends its copies through a keeper.

**A wrong first version** took a call that failed at once for a keeper that had stopped. Calls also fail at once as a hanging connection is given up, and the second test lost its message so.

**Cost.** That first post takes up to 0.8 s longer. If the primary's origin and both keepers go silent together, posts get 503 until gossip has given the keepers up. Keepers of 0.8.0 answer neither call, and are passed over.

A model tester showed that a zone's loss did just that, since both keepers were chosen by name: posts got 503 for 9 to 13 s, where they had for 3.5 (posts-4). The keepers are now in two zones if the fleet has them.

**Limits.** An origin that is cut for longer than that from every node that has the message is another side of a partition, and takes posts as the manual says. So are two origins that are on air at once.

**Tests.** The three in `internal/node/message_overtaken_test.go`.
