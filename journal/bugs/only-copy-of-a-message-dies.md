# The only copy of the latest message dies with its origin

Ids: feed-3 and trace-10 of 872eb005

State: partly fixed

Found by: a model tester of the clients and connectors

**How it showed.** The standby's origin was cut off, a post got 204, and the origin on air died. Later joiners got the message before it. A restart of the only origin also lost the latest.

**Cause.** A post is confirmed with one copy once a frame has taken it into the tree, but origins learn nothing from the tree.

**Fix.** The door keeps such a message for 50 s, and offers it to the origins as they do to each other. Refusing posts while any origin is away was rejected, since the death of a standby's origin would stop all captions.

**What remains.** If the door is that origin's own, or dies with it, no copy is left. Nor is one if all origins stop over 50 s after the post, or if several that all had it die together. Origins would have to keep messages on disk. Viewers who stayed have had the message.

**Cost.** Such a door calls each origin four times a second meanwhile.

**Tests.** `TestAMessageThatOnlyADeadOriginHadIsStillTheLatest` and `TestARecentMessageOutlastsTheOnlyOrigin`. `TestAMessageOutlastsTheOriginAtWhoseDoorItWasPosted` and `TestAnOldMessageOutlastsTheOnlyOrigin` are expected to fail.
