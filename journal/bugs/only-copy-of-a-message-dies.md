# The only copy of the latest message dies with its origin

Ids: feed-3 and trace-10 of 872eb005

State: fixed

Found by: a model tester of the clients and connectors

**How it showed.** The standby's origin was cut off, a post got 204, and the origin on air died. Later joiners got the message before it. A restart of the only origin also lost the latest.

**Cause.** A post is confirmed with one copy once a frame has taken it into the tree, but origins learn nothing from the tree.

**Fix.** Two nodes that are no origins keep each stream's latest message. They are chosen in an origin's zone, and on other machines if there are any. The door gives them a message before it says 204, and the origins
keep them up to date as they do each other, so a new keeper catches up. A keeper offers a message to the origins once none has shown for 0.6 s that it has it, until the stream has had no sender for 50 s.
A door also keeps a message that some origin lacks, in case it reaches no keeper.

A fleet of one node has no keeper. So an origin with a state directory stores its latest messages as it stops, and removes the file as it starts.

**Tries that failed, or were dropped.**

- At first only the door kept a copy, for 50 s after the post. That missed a door which is the origin's own, and every older message.
- Refusing posts while any origin is away would let the death of a standby's origin stop all captions.
- Relays and edges could read messages from the frames. But with over 8 streams, they get no frames of a stream that nobody watches.
- Storing each message before its 204 would let a disk that hangs stop all posts. Storing it afterwards would bring back an older message as the latest after a crash.

**What remained in 0.7.1.** The message is lost if all origins and both keepers are down at one time, and no origin has stored it. A door that reaches no keeper in 0.2 s confirms the post anyway. Viewers who stayed have had the message.

**Cost.** Each origin calls two more nodes four times a second while any stream has a message. A post takes one more round trip, of at most 0.2 s.

**Tests.** `TestAMessageThatOnlyADeadOriginHadIsStillTheLatest` and the tests named `...Outlasts...` in `internal/node/message_copies_test.go`, and `timed/hints_test.go`.
`TestAMessageOutlastsTheOnlyNodeWithoutAStateDirectory` was expected to fail.

**Review.** A model reviewer who did not write the change read the changed tests. Two expected failures must now pass as they stood. The one that remains is a new case.

**The rest, fixed in 0.8.0.** Every node has a state directory, every holder writes its messages there, and the origin on air does so before the 204. Keepers hold the whole log. See [the decision](../owed-messages.md). The test that was expected to fail now gives its node a default directory, as the program does. `TestAMessageAndItsKeyOutlastAPowerCutOfEveryNode` copies one disk at the moment of the 204.
