# A tied panel elects no living backup

State: partly fixed

Found by: model testers of the record of requests and of earlier leads

Stock viewers stayed dark although a backup had a feed. `Tally.Winner` gives a backup nothing for half of the voters. Both sides count the votes, and one may run 0.7.0, so the fixes change only who is on the panel.

| Find of f187c207 | Cause | Fix | Test |
|---|---|---|---|
| leads-6 | The owner seated an arbiter that the backup could not call | The backup names such nodes, and the owner seats a panel without them | `cover-past-an-unheard-arbiter` |
| ledger-2 | Two relays tied with two origins, and the unfed owner won | Beside two origins, relays only break ties. A third origin makes five voters | `cover-against-relays` |
| history-24 | Two of four nodes die | None is possible | `TestKnownIssues/half-of-the-fleet-dies` is expected to fail |

**Cost.** An owner whose backup dies together with both origins now stops those sessions, although it has two relays. It has no feed then.

**Why history-24 has no fix.** Nodes A and B cannot tell whether C and D are dead or behind a cut, and the same holds the other way round. If A owns a session that C backs up, at most one of the halves
may go on alone, or a cut would have both send. The owner's half does, since it has a viewer who is playing. So the session ends if that half is the dead one.
The same holds for leads-6 with `SHAPE=three`, in which each survivor is alone. Those sessions no longer count as covered. The manual now says that the two origins must be other nodes than the three edges.
