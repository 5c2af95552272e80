# A path that narrows behind a short queue sheds viewers who fit

Ids: final-1 of f77a69b1

State: open

Found by: a model tester of recent fixes

**How it shows.** An edge's 72 viewers took 37 Mbit/s, and their lowest layers 10.5. Its path fell to 16 Mbit/s, with a queue of 100 ms. It ended 19 to 36 sessions in each of five runs, and stock players stayed dark. bee984ae has it too.

**Cause.** By reading only: under heavy loss, the first cut understates the path, and `Controller.shed` acts on it at once. [The fix for a deep queue](narrowing-before-a-keyframe-sheds.md) does not cover that, and no other was tried.

**Test.** `TestKnownIssues/a-short-queue-sheds-viewers-who-fit`, whose schedule shows it in 2 seeds of 6. We have not shown that its cause is the same.

**What can follow** (final-4). If under 50 viewers are left, the edge can raise their layers again and overfill the path, with freezes of up to 17 s. By reading, `path.observe` lifts the understated limit, and enforces none below `leastViewers`.
It showed in 3 of 24 runs after d47b6fc4, and in none of 25 at bee984ae, so that commit may have made it likelier. It was not undone: without it, `narrows-deep` fails 18 seeds of 100 in place of 3. There was no time for a fix, and this part has no test.
