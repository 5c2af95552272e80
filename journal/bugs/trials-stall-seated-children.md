# A full parent's trial of one more child stalls those that it feeds

Ids: K26; N75 of f187c207

State: partly fixed

Found by: full-parents.md

**How it showed.** With links for 13 of 18 edges behind a queue of 20 ms, fewer than 9 played for 5 s without a stall.

**Cause.** A parent learns that its link has room again only by filling it. A trace showed three mistakes that made a trial cost others their seats:

1. The newcomer's repairs were rationed, but its first 384 went at once, and pushed the others' chunks out of the queue.
2. The round after the trial had been ended still reported its losses, and so made a second, deeper cut.
3. A relay below then caught up in a burst. Once it had a limit it believed any overflow at once, so each trial above took a seat from it too.

**Fix.** A newcomer on a full link gets no burst. A failed trial clears the count of strained rounds. A load that the link has just carried is doubted only after 1.5 s, with or without a limit.

| In 80 spans of 5 s, from 20 seeds | Spans with under 9 edges playing | With 11 or more |
|---|---|---|
| The first change alone | 2 | 20 |
| The third alone | 2 | 50 |
| All three | 0 | 72 |

With all three, no span of 320 had under 9, from 80 seeds. All of this is in virtual time.

**Cost.** A full link that narrows further is cut after 1.5 s, as one without a limit is, where it was 0.2 s.

**Tests.** `TestATrialOfOneMoreChildStallsFewOthers`, on the 373 seeds among which it was found, and `TestLaterTrialsOfOneMoreChildStallFewOthers`.

## What is left

The 373 seeds pass by luck. A few more bytes in each offer reshuffle them, and seeds 230 and 372 then leave 8 edges playing.
With those bytes, seeds 1000 to 1999 gave this, where 11 edges have safe seats:

| Edges that play for 5 s | 8 | 9 | 10 | 11 |
|---|---|---|---|---|
| 500 seeds with round trips of 40 ms | 2 | 14 | 58 | 426 |
| 500 with 2 ms | 0 | 6 | 21 | 473 |

At that rate about half of all reshuffles fail `TestATrialOfOneMoreChildStallsFewOthers`.

**Causes**, from traces on the longer links. The link carries about 7,150 chunks a second, and a child takes 950.

1. An eighth seat is 6% too much. The others lose chunks from its first round, but under the fifth that counts as suffering. Only their repairs take the loss that far, 300 to 400 ms later, and a chunk whose repairs are lost too stalls its edge for over 600 ms.
2. Seven seats fit, at 93%, and are kept. A keyframe then overflows the queue, and the repairs keep the link full for up to a second.
3. While the origin's link is full the relay's feed stalls for 100 to 300 ms. The relay sends its backlog to all children at once, loses most of it, and its link idles until they ask. In seed 230 it took those rounds for its capacity, 3,345, and cut to three seats.
4. Rounds around a keyframe also measure too little. A parent then takes a sixth seat for a trial, and cuts to five.

**Tries that failed.** These ran on the 50 even seeds from 400. A run of 50 shows only a large gain, and none showed one.

| Change | Seeds with under 9 playing | With under 11 | Stalls of 0.4 to 1.5 s, per seed |
|---|---|---|---|
| None | 0 | 7 | 0.52 |
| The capacity is the best two rounds of the whole strain, not the last two | 0 | 8 | 0.54 |
| That, and a trial ends in the first round without a keyframe in which most settled children lose a chunk | 10 | 22 | 1.94 |
| A parent with a limit paces chunks and repairs: at its capacity, or its load over 0.9 if that is more, and holds none for much over 200 ms | 3 | 6 | 0.52 |
| The same at its load over 0.97 | 2 | 10 | 0.68 |
| That, and the early end of a trial | 3 | 9 | 0.68 |

Pacing makes the usual run better: in the last row 31 seeds had 12 or 13 edges playing, against 1. But it hides an overload from the test for one, which looks at losses.
A trial of eight seats then lasted a second or more while everyone fell behind. A pacer would have to judge trials by its own backlog.

Eight earlier tries, on other seeds, did not lower the rate either: raising the capacity by what arrives just after a cut; ending a trial after one round; keeping the old capacity after a trial;
pacing only a relay's backlog; no measuring after a relay's own hole; no burst of repairs on a full link; that, with loss alone ending a trial; and rationing all repairs during a trial.

Not tried: probing with spare copies before a seat is given, so that a probe can stop at once and nobody has to catch up. Nothing shows that a fix is impossible.

**Test.** `TestTrialsCostNoEdgeItsSafeSeat` is an expected failure. It asks for all 11, on a range of seeds: a range in which a reshuffle surely leaves some seed under 9 would take half an hour of a core.

## Keyframes already measure the link

Adding a sender's trail to the offers reshuffled the seeds as foreseen, and seeds 38 and 220 failed.

Every earlier try made a trial gentler. But most trials were needless: a keyframe fills this link every 2 s, so the parent had just seen that it was no wider. Two changes use that.

- The capacity rises to the best rate that two rounds have delivered since the cut. That ends cause 4.
- No trial begins within 3 s of a round in which the link was full.

These are seeds 1000 to 1399, three quarters of them with round trips of 40 ms, in virtual time.

| Edges that play for 5 s | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|
| Before | 1 | 0 | 3 | 38 | 356 | 2 | 0 |
| The first change alone | 0 | 1 | 4 | 24 | 366 | 5 | 0 |
| The second alone | 0 | 0 | 5 | 40 | 227 | 119 | 9 |
| Both | 0 | 0 | 0 | 32 | 229 | 128 | 11 |

The first 80 seeds misled: there the first change alone looked best. The peak must be forgotten at each cut. Without that it holds the rate from before the link narrowed, and as few as 4 edges played.

The bug stays open, since 8% of the seeds still cost one edge its safe seat. Their cause was not traced.
There has been no time to try probing with spare copies.
