# Two sessions can carry the same pictures in a drain across a split

State: open

Found by: the simulation, once it compared a witness's sessions with each other (seed 7 of `split-drain`)

**How it showed.** The draining edge had sent picture 207 when the next session, on the other side of the split, began with a keyframe of picture 206. The client discarded it and asked again, as designed. No decoder got a picture twice.

**Cause.** The old edge plays on until its own sender's next keyframe, and the new one begins at another sender's. They cannot talk, and their timestamps cannot be compared.

**Option, not built.** The new edge could wait until the old one must have stopped. It does not know the other sender's groups, so every such move would freeze for a group more, to spare a few frames that are never shown.

**Test.** The known issue `sessions-overlap-across-a-split`.
