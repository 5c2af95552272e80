# A viewer who failed over lost the gap's timed messages

State: fixed

Found by: two model testers (ledger-4 and screens-2)

**How it showed.** With five posts a second and a keyframe every 2 s, viewers whose edge was killed never got the messages of the gap, although each had had 204. In a browser, 9 of 179 never fired.

**Cause.** Keyframes repeated the [owed messages](../owed-messages.md) only after a break that the origin saw, and it sees no edge's death.

| Option | Verdict |
|---|---|
| Repeat the last 5 s in every keyframe | Too little: a viewer may also wait a whole group for its keyframe |
| Edges tell the origin of a failover | The fewest bytes, but the word races the keyframe, and a lost one loses messages |
| The new edge adds what the viewer lacks | It would rewrite frames for one viewer, and know neither what that has shown nor, on a new stream, the messages |
| **Every keyframe repeats what is owed, and a message is owed until a keyframe that is over 5 s later has left** | Chosen. No other was built |

**Fix.** As chosen. A sender that takes requests and sends no keyframe ends the debt 12 s later. A pause counts as 1.5 s at most. Each message now has its own checkpoint, where one for all would have doubled the window.
The detection of breaks, the rule for changes of layer and the election's `Settled` are deleted, since this covers them.

**Cost.** These are the mean bytes of messages in a keyframe, counted at the writer over 20 minutes of frames. The posts have no keys, which add 36 bytes each.

| Posts | Keyframe every | Before | After |
|---|---|---|---|
| 100 bytes a minute | 2 s | 136 | 136 |
| 100 bytes a second | 2 s | 136 | 1,088 |
| 100 bytes a second | 10 s | 136 | 2,176 |
| 100 bytes, 5 a second | 2 s | 136 | 4,896 |
| 1,000 bytes, 10 a second | 2 s | 1,040 | 73,840 |

A viewer that is without an edge for over 5 s can still lose the oldest messages of that time.

**Tests.** `TestAViewerThatLosesFramesGetsEveryMessageAndKeyframesRepeatNoOlderOne` and `TestAViewerWhoseEdgeStopsGetsEveryMessage`.
