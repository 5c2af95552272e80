# An edge whose path narrows behind a deep queue collapses again and again

Ids: edgy-2

State: open

Found by: a model tester (the edge)

**How it shows.** An edge with 80 viewers fell to 13 Mbit/s behind a queue of 800 ms, where the lowest layers just fit. In 7 runs of 12, under half of the pictures came in two or more later spans of 4 s, up to the runs' end at 44 s.
With `--max-mbit` one run was steady. In 3 runs of 14 the origin, whose only edge that was, also sent its sender away as cut off.

**Cause.** Not traced. The limit may lapse or be raised by a probe, with the queue too deep for feedback to come in time. Nothing was tried, for lack of time.

**Test.** `TestKnownIssues/a-deep-queue-keeps-collapsing`. In each of 12 seeds, 4 to 80 of its 80 viewers still froze 15 s or more after the path had narrowed.
