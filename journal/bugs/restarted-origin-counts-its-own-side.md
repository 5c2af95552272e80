# An origin that restarted in a split took its side for most of the fleet

State: partly fixed

Found by: a model tester, on real processes in network namespaces

**How it showed.** A fleet had one voter, as it has by default, and was split. One origin restarted, and each side got a sender. Both sent `stream.started`, with no end between.

**Cause.** With fewer than three voters, the first five members decide [which side sends](../one-side-sends-webhooks.md). A restarted origin lists only the nodes that it reaches, and those that they have given up. Gossip says nothing of the members that it merely suspects, which are all the far ones in a split's first seconds. So the origin's own side was most of its panel.

**Fix.** Members stand in only for an origin that has reason to think its list whole.

- It must know each voter that may be running, and every origin that another node has told it of. This also covers a split of over an hour, after which the far side is forgotten.
- A node's answer counts only if the origin lists all that this node would put on the panel.

| | Failing seeds of `webhooks-of-a-newcomer-to-a-split` |
|---|---|
| Before | 13 of 40 |
| With the first rule | 1 of 60 |
| With both | 0 of 200, and 1 of 200 once the schedule drew its values in another order |
| With the wait below | 0 of 200 |

That last seed was a race at the heal, when both sides had waited. One origin reached the panel first, and sent its start. The other then read that start as still pending, took it for a takeover, and sent its own earlier start. So an origin that learns of a later session's pending event from the panel, or from an origin that it has only just reached again, keeps its own start back for 15 s, which outlasts an attempt. A wait for the panel's copies alone did not mend the seed. `TestAStartWaitsForALaterOneThatMayBeUnderWay` shows it.

**Cost.** If the only voter's machine is silent, events wait at an origin that restarts, and after an hour at all origins. Such a fleet could already confirm no end of a silent origin's stream. Nothing but `status` told of waiting events, so `SpillwayWebhooksWithheld` is new.

**What remains.** An only voter that restarts takes itself for the whole fleet until another node calls it, and sends meanwhile. That was seen on real processes, and `TestKnownIssues/the-only-voter-restarts-in-a-split` is expected to fail. Keeping the panel on disk would cover it, and was not tried: an old disk has an old panel, and a directory that a smaller fleet reuses would hold its events back for good. Three voters avoid it.
