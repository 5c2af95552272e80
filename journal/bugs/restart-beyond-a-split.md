# A second encoder beyond a split passed for a restart

State: fixed

Found by: a model tester (two encoders on real processes)

**How it showed.** A sender without a priority was on air, and the fleet was split. A second one, 1.5 s later and with no `trail=`, started on the other side. At the heal the first one's viewers saw 1.3 s again.

**Cause.** The second origin had had no frame of the first sender since the cut, so it took the second for a restart and skipped no trail. Its publication said that it followed the first one.
Edges therefore used the origin's lead, although they had gone on showing the first sender. A viewer who moved across the split repeated the same pictures, even with names.

**Fix.** A publication now says whether it went on air as a restart. `shown.fit` then adds the default trail to its lead. That applies to an edge that had the last sender after the new one connected,
and to a mover who names a later frame than the edge had. A real restart pays nothing, unless the mover's old edge got a final frame that the new edge did not.

Two options were dropped on paper. An edge cannot infer a restart from a skipped trail of zero, since a measured trail can be zero too. And if a restart named no predecessor,
edges would fit it by time, with margins that can pass over its first keyframe.

**Result.** The script that found it repeats nothing, and the heal freezes the video for 4.6 s (one run).

**What remains.** If the second encoder starts within its own lag of the cut, no node on its side can tell it from a restart, and its viewers see pictures again. The manual requires different priorities or stated trails for that.

**Test.** `TestAnEncoderThatStartsBeyondACutIsNoRestartForThoseWhoHadTheOther` in `treesim` failed its first 11 seeds without the fix. It passes 240, with the case that remains left out.
