# While a main stream was off the air nobody was handed over, and then all at once

Ids: crowd-3

State: fixed

Found by: a model tester (the fixes to doors and crowds)

**How it showed.** 120 viewers of two streams were on one of two edges, 60 of them kept low. The main stream's sender paused for 42 s. None was handed over meanwhile, and 60 in the 2 s after it returned, even if the other edge had died.

**Cause.** Since [hand-overs wait for a picture](hand-over-stalls.md), only the main stream's counted, and a viewer stayed marked for ever. Each round marked more.

**Fix.** Any of the viewer's pictures carries the news. A mark lapses after a second, so no more than a second's worth can pile up. The metric counts a viewer when it is told.
On processes, 58 were handed over during the pause and none at its end, and viewers got 80% of their due bitrate, where they got 54%. With the other edge killed again, none was refused. Nothing else was tried.

**Cost.** A viewer whose pictures all stand still is passed over, and uses up a turn each second.

**Tests.** `TestAViewerIsHandedOverWhileItsMainStreamIsOffTheAir` and `TestAHandOverThatNoPictureCarriedInTimeIsForgotten` in `edge`. Both fail with the old rules put back.
