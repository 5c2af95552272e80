# An edge with a poor link is left late

Ids: K85

State: partly fixed

Found by: [the schedules of unwell edges](../unwell-edges.md)

**How it showed.** An edge's link fell to between 30 and 50% of its load, with four to seven viewers. Some viewers froze for 3.0 to 3.4 s, or newcomers were sent to the edge 5 s later.
At a loss of 10 to 15% each way, stock clients took over 5 s to leave, mostly without a freeze.

**Cause.** A keyframe that the edge sends about 1 s after the narrowing is lost, and the sender makes the next only 2 s later.
The edge's calls to its backups wait in the same queue as its media. A hand-over then takes over a second, or the backups take the sessions over before a verdict. The edge is then empty, and has no evidence against itself.

**Fix.** An edge whose viewers are troubled spends no routine keyframe request. A viewer who was losing packets when a backup got it counts as one that suffered.
Once the edge is about to be left, viewers who lose over a quarter of their packets are sent only heartbeats, which frees the link for its calls.

| Build | Seeds of `unwell-link` that failed |
|---|---|
| 0.8.0 | 12 of 100 |
| With the later alarm, and the ration of requests | 18 of 100 |
| And no ration at a troubled edge | 15 of 100 |
| And counting viewers who were passed on, with heartbeats only for those whose hand-over was planned | 15 of 200 |
| And heartbeats only from the alarm on, planned or not | 8 of 200 |

Later, 1 of 100 seeds failed in each of `unwell-link` and `unwell-lossy`, for one cause. Backups took half of the edge's sessions within 0.6 s, before any viewer had reported a loss, and left too few for a verdict.
Up to three such viewers now count for 5 s as faring like most of the others, if those are in trouble. Both seeds pass with that change alone.

**Wrong guess.** We first spared the link only for viewers whose hand-over was planned. But no plan can be made while the calls fail.

**What is left.** About half of those eight lose 11 to 15% each way. A call that loses a packet three times is given up after 1 s, and a lost SYN costs another second, so a stock client leaves late.
If that call carries a session which the edge has stopped sending, its viewer freezes for over 3 s. That fails about 2 of 100 seeds of `unwell-lossy` too. It needs a way for hand-overs that does not rest on one TCP connection.
In the other seeds the backups take all sessions over before a viewer has reported any loss, or the keyframe is lost. These rates were not measured again after the last change.

**Tests.** `TestViewersWhomBackupsHaveTakenCountOnlyBesideOthersWhoAreInTrouble`. `TestKnownIssues/an-edge-with-a-poor-link-is-left-late` is expected to fail. It loses 20 to 25% each way, where 9 of 30 seeds fail, since `unwell-link` now shows it too seldom.
