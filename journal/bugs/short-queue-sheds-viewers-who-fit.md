# A path that narrows behind a short queue sheds viewers who fit

Ids: final-1 of f77a69b1

State: open

Found by: a model tester of recent fixes

**How it shows.** An edge's 72 viewers took 37 Mbit/s, and their lowest layers 10.5. Its path fell to 16 Mbit/s, with a queue of 100 ms. It ended 19 to 36 sessions in each of five runs, and stock players stayed dark. bee984ae has it too.

**Cause.** By reading only: under heavy loss, the first cut understates the path, and `Controller.shed` acts on it at once. [The fix for a deep queue](narrowing-before-a-keyframe-sheds.md) does not cover that, and no other was tried.

**Test.** `TestKnownIssues/a-short-queue-sheds-viewers-who-fit`, whose schedule shows it in 2 seeds of 6. We have not shown that its cause is the same.
