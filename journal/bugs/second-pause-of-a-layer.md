# A layer's second pause repeated pictures

State: fixed

Found by: a model tester, in 3 of 5 runs on real processes. It showed in 1 of 4 at release 0.6.0.

**How it showed.** One layer paused for 0.6 s every 9 s, with its clock stopped. Viewers who left that layer just after a pause saw pictures again.

**Cause.** After a pause, `madeUp` holds the lateness that a report has explained. Lateness is counted from the least recent transit, which forgets the time before the pause after some seconds.
`madeUp` was cleared only when a frame then showed no lateness. If the forgetting fell in a second pause, no such frame came, and the old amount excused the new pause.

**Fix.** `madeUp` falls by as much as the least transit rises. The real runs then passed 8 of 8.

**The wrong guess** was that the existing test needed more seeds. It passed 2,400, since each has only one pause.

**Test.** `TestALayerThatPausesTwiceWithItsClockStoppedCannotStepBack` failed 13 of 150 seeds without the fix, and none of 600 with it.
