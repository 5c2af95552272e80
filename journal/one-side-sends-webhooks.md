# Only one side of a split sends webhooks

**Problem.** Origins that reached the receiver and not each other [both sent](bugs/webhooks-that-cannot-follow-each-other.md), in 20 of 20 seeds. An origin that was cut off with a packager [got a false end](bugs/no-end-without-a-new-edge.md). None of the rejected options below was built.

| Option | Verdict |
|---|---|
| A log that the voters commit | Every event would wait for a majority, although origins that all reach each other need none |
| Send only while gossip has a majority of the voters | Gossip takes seconds to notice. And after a cut between the origins alone, both have one |
| A lease from the voters | With that cut, the end that only the other origin knows would wait for the heal, which `webhooks-past-a-cut-link` forbids |
| Voters relay the origins' calls | It mends that cut, but not an origin that returns after the one that sent has died |
| **While an origin is silent, swap histories with most of a panel before sending** | Chosen. The swap is the vote, and any two majorities share a node. A whole fleet makes no new call |

The panel keeps the histories in a `replica.Set`. Origins still copy to each other by the calls of 0.7.1, which they must speak anyway.

**The panel** is the voters, if there are three. By default the only voter is the `--join` address, and its hang would have silenced the other origins, which 0.7.1 did not do. So the first five members stand in for a short list.
A node that is known to have stopped is left out. That is safe even if only one side knows it, and `TestOnlyOneSideOfAnySplitHasThePanel` tries every case up to five nodes. Nodes of 0.7.1 are left out too, so a mixed fleet is no worse than before, and has no guarantee.

**What it costs.** Events wait while an origin and most of the panel hang. In a fleet of two machines that is so when the first loses power; no rule tells that from a split in which the first goes on sending.
Members that stand in may differ if a node with an earlier name joins one side during the split. They also did [after a restart](bugs/restarted-origin-counts-its-own-side.md).

**At the heal** the waiting side may have a start that is older than one that was sent, with no end between. Sending it makes a start follow a start, and an end before the second would be false. So it is dropped, and the session gets a takeover if it is on air.
`TestEveryEventIsDeliveredWhateverOriginsMiss` had to excuse exactly that case.
Seed 144 of 200 then still had a false end: the waiting side's copy said that its session was last on air 0.4 s before the other start, although it went on for 3 s more. Such a session now gets an end only after a goodbye, or a gap of 10 s.

At 1483a7da, `webhooks-of-both-sides` fails 20 of 20 seeds, `webhooks-outlast-their-origin` 4 of 4 and `webhooks-beside-packagers` 8 of 8. Now each passes 200. `webhooks-without-the-only-voter` passes in both, and guards against what a plain majority of the voters would have cost.

## Packagers

Edges suspect a split when other edges' loads stop with an origin. Packagers send no loads, and gossip is slower than an end in a large fleet. So `health.Split` is unchanged. The origin that wants to send an end calls the packagers that gossip had alive about when the other origin fell silent, and confirms nothing while one does not answer.

**A wrong guess.** I lifted that as soon as the packager answered. In 2 of 8 seeds a false end then came in a split that was healed after a while. It is now lifted 10 s later, by when the origin is back too, and those seeds pass.

**Review.** A model reviewer who did not write the change found the new excuse in `isNeedless` wider than the rule: it also passed a start that was dropped although the origin that sent the next one knew of it. `isNeedless` is as it was. The separate `isOverlapped` excuses a start only if that origin had not heard of it, which is so for 33 events in 500 seeds.
`webhooks-of-both-sides` has the whole check of the expected failure that it replaces, and more. The two other expected failures now pass as they stood.
