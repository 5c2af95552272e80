# A node that had just started knew nothing of absent members

Ids: state-4, state-19 of f187c207

State: fixed

Found by: a model tester (state)

**How it showed.** At a node that had restarted, `revoke` and `sessions` did not name a cut-off edge. An origin that restarted during a split sent `stream.ended` for a stream that was playing.

**Cause.** Gossip tells a newcomer only of the living, so all the nodes that it knew of had answered.

**Fix.** Nodes pass the absent on with their member lists, and `Peers.Running` includes them. They are kept apart, in `View.Missed`, so that nothing dials them or counts them as a loss that this node saw. Voters also name the members that they know in their replies to a change.

**Cost.** Some tens of bytes for each absent member in each exchange of lists. [A node that no running node remembers](forgotten-node-not-named.md) is still not named.

**Test.** The schedules `revocations-confirmed` and `webhooks-restart-in-a-split` in `sim`.
