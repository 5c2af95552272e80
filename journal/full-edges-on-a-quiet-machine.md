# Full edges and shared loss, on a quiet machine

**The questions,** written before the runs.

1. How many viewers stay clean through a loss burst that all share, and what taints the rest?
2. `link` and `link-unstated` each failed once on a loaded machine, the second with P1. Do they, `edge-migrate` and `edge-short-pause` pass on a quiet one? Does an edge ever send a broken chain?
3. Which crowds still wreck an edge behind a policer, a short queue or a deep one, and why?

**Why the usual machine cannot answer them.** These tests run in real time, and need four to eight idle cores each. Its eight were shared, with a load of over 200. One guest of 32 cores runs them in batches.
