# Two sessions can carry the same pictures in a drain across a split

State: fixed

Found by: the simulation, once it compared a witness's sessions with each other (seed 7 of `split-drain`)

**How it showed.** The draining edge had sent picture 207 when the next session, on the other side of the split, began with a keyframe of picture 206. The client discarded it and asked again, as designed. No decoder got a picture twice.

**Cause.** The old edge plays on until its own sender's next keyframe, and the new one begins at another sender's. They cannot talk, and their timestamps cannot be compared.

**Fix.** Two sessions overlap only within one publication. An offer says that the old session is still playing, with `seen=NAME:TIMESTAMP:playing`.

- The new edge begins no video in another publication than that (`Cursor.Unordered`), and ends the session. The client stops the old one and asks again, as after an edge's death.
- A draining edge ends a stream when its publication changes, because the position that it has named means nothing in the next.

The clients had made the same decision, but only after the keyframe had come. The edge lacked one fact, which is whether the old session still plays.

**Deleted.** The CSRC with which a first keyframe said how much of the old publication preceded it, in `cache`, `egress`, `media` and both clients, and the audio's wait of 250 ms for the same name.
Both were there to save a keyframe that the client would discard. None is sent now, so the third session can begin with it.

**Cost.** A change of sender in a drain that cannot migrate takes one more join. In the Go client, the session's other streams then wait for their next keyframe.

| Other option | Why not |
|---|---|
| The new edge waits until the old one must have stopped | It does not know the other sender's groups, so every such move would freeze for a group more |
| The edge refuses the offer | Its publication can change between the answer and the keyframe |
| The edge infers an overlap from an `after=` that is ahead of `seen=` | Audio can put it ahead too, and such a client would be sent away for ever |

**Tests.** Every schedule that drains across a split now compares a witness's sessions. Without the fix, 9 of the 20 seeds of `split-drain-without-audio` failed, 2 of 30 of `split-drain`, and 2 of 10 of `three-sides-drain`.
