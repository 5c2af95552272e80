# An edge that is cut from its viewers uses up their next keyframe

State: fixed

Found by: `faults/edge-cut-from-viewers`

**How it showed.** Most of the cut edge's viewers asked again, and got a keyframe 1.2 s after the cut. The 12 that were handed over 0.3 s later waited for the next. With 1,000 viewers the gap's p99 was 3.1 s, against a limit of 2.5 s.

**Cause.** The old edge had sent that keyframe into the cut. It cannot know that nothing arrived, so the backup had to begin after it.

**Fix.** Once an edge has lost five viewers in a row, it sends those that acknowledge nothing no keyframe. Feedback from any viewer ends that.

**Result.** The p99 was 1.9 and 2.0 s in two runs, and the second passed. The first missed `covered`: 21 of our clients had failed over while joins waited for the processor, and so had been given no backups.
A run with the scenario's 2,000 viewers on eight cores was overloaded before the first cut, and had 3.1 s for video and audio alike.

**Test.** `hand-over-after-a-keyframe-in-a-cut` in `sim` failed all 4 seeds without it.
