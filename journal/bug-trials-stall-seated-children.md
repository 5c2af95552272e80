# A full parent's trial of one more child stalls those that it feeds

Ids: K26

State: fixed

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
