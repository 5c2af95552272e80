# An origin that restarted in a split took its side for most of the fleet

State: fixed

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

**The only voter itself.** One that restarted took itself for the whole fleet until another node called it, and sent meanwhile. An origin now keeps the stand-ins on its disk, with their gossip addresses. After a restart it goes by that panel for as long as it has an origin that the new process does not list.
The two objections to a stored panel are met as follows.

- A smaller fleet that reuses the directory is not held back for good. A node whose machine refuses the connection, or whose address another member has, is dropped at once. The whole record counts for 70 minutes after it was last written. By then the far side has forgotten the voter, and sends nothing.
- An old disk is older than that, or has a panel of the last 70 minutes.

`the-only-voter-restarts-in-a-split` was an expected failure, and now passes as it stood. `the-only-voter-restarts-without-the-others` shows that it does not wait for an origin that has stopped, nor for one that hangs beside most of the panel.

The second schedule failed 25 seeds of 60 at first, and its events only waited. A surviving edge still named the dead origin, which this process had never met and so could not ask. It now goes by the stored address. And `Fleet.Stopped` was true only at every other look, since a refusal lapsed just as the machine was asked again.

**The limit.** With an empty disk no fix exists. The voter then has the same flags, the same disk and the same silence as the first node of a new fleet, which must send. The far side cannot give way either, since it cannot tell that restart from a voter that is dead, and must outlast a dead one.
