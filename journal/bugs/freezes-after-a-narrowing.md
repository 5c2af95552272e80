# Viewers freeze again after a path has narrowed

Ids: none

State: fixed

Found by: the simulation's `narrows-deep` and `narrows-briefly`

**How it showed.** `narrows-deep` failed 18 seeds of 100, so nearly every change of code made one of its eight fail. The same seeds failed without the fix of [the shedding before a keyframe](narrowing-before-a-keyframe-sheds.md).

**Causes and fixes.** We logged each sample of the controller. The files are in `edge/overload`.

| Cause | Now |
|---|---|
| A slot keeps its 32 quickest trains. The rest of a keyframe seemed to be a pause of the receivers, which put the cut off by up to 1 s | The rest count, and a backlog may begin within such a slot (`history.go`, `backlog.go`) |
| A cut drained the queue that feedback had shown, which was a third of the real one | What was sent since counts too, up to twice that wait |
| Receivers took the remaining queue for their own delay. The jump between their trains and others' cut a limit of 17 Mbit/s to 2, and 74 of 93 viewers were shed | For 6 s after a cut, a backlog must span two rounds |
| The keyframe that lowered a viewer was skipped as late if it came within 1 s of the higher layer's, which had been lost | It is kept (`edge/cache/stale.go`) |
| Higher layers filled 89% of the narrowed path, and a large keyframe made all skip a group | They fill about 70% |
| After a brief narrowing, those who kept their seats were too few to probe the path | While offers wait and the path is not full, media pauses for 200 ms in each group, which makes a burst |

**Measured.** `narrows-deep` now fails 3 seeds of 100. In `narrows-briefly`, 2 of 144 still refuse after 10 s. Before, 2 of 96 and 4 of 48 did at two commits, and 7 of 96 with all but the pause.

**Tries that failed.** Draining at a quarter of the rate, or with more packets, gained nothing. Nor did half the margin for keyframes. Discarding a slot that overtakes earlier ones missed some of the false cuts.

**Cost.** Fewer viewers of a narrowed path have a higher layer.

**What remains** is a stated limit of [the promises](../../docs/start/promises.md). If a path narrows within about 0.1 s of a keyframe, its queue is full before any feedback comes, and a few viewers freeze for over 3 s. Those are the three seeds.

**Tests.** `overload/narrowing_test.go`, `TestALoweredViewerKeepsTheKeyframeThatLowersItHoweverLate`, and the two schedules.
