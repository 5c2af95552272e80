# The audit's pairs of faults still have findings

Ids: N85 of f187c207

State: open

Found by: the audit's `TestFaultsInPairs`

Three runs since [its needless moves](late-recall-takes-the-path.md) were fixed had none of those. Each had one other finding among its 200 viewers.

| Seed | Finding | Cause |
|---|---|---|
| 1 | A newcomer had its first video after 3.7 s | [The sender restarted as its edge died](sender-restarts-as-an-edge-dies.md) |
| 1 | A viewer stayed on the lowest layer for 14 s, across a takeover. The limit is 10 s. An earlier run had one of 11 s | Its encoder makes keyframes only when asked, and only for the layers that a request names. It also passed over a keyframe of its layer, which was not traced |
| 2 | Three sessions went from one healthy edge to another, 4 s after a takeover. One had a gap of 0.3 s | Not traced. They were probably [served in the interim](../returning-sessions.md), and went on to a higher edge |

The last two break no promise.

The schedule `edges-fail-in-pairs` takes two of three edges away, twice. In about half of its seeds a session goes from a healthy edge to one that has just come back, which fits the guess about the third finding.
One seed of 40 kept a viewer on the lowest layer for 9.8 s, which is near the second but within the audit's limit.
The schedule also shows a worse case, in 2 seeds of 40. A stock session whose edge fails for the fourth time in 13 s is not taken over, although the third edge has been back for 7 s. [That is fixed](idle-track-bears-three-takeovers.md).

**Tests.** `TestKnownIssues/a-sender-restarts-as-an-edge-dies` and `a-session-leaves-a-healthy-edge` are expected to fail. Only the audit shows the second finding.
