# A drain across a split showed pictures and sound twice

Ids: ledger-6, recheck-4
State: fixed
Found by: a model tester (ledger, recheck)

**How it showed.** A fleet was split with a sender of the stream on each side, and an edge was drained. Every Go viewer stepped back by 0.2 s of pictures and of sound, under rising timestamps.

**Cause.** The far side's timeline is ahead by `startMargin` or more for the same picture. The client took it for a successor that had overtaken the old edge, held its first frames while the old edge played on,
and then showed them. The edge's guard (`placed`) assumes that a viewer shows nothing once it has asked, which is not so in a drain.

**Fix.** The sides keep to even and odd ticks (bug-two-timelines.md), and the timestamps of sound now do too. If a new line's first frame is of the other kind than the last one shown, and that was shown after the offer left,
the client stops the old line. It starts the new one with what was live 500 ms (`sideLag`) after that last frame. A picture from the cache counts as no newer than the offer, plus what it has caught up since.
The Go client does so for each line (`mayRepeat`), and the player for pictures (`mayRepeatAcrossSplit`). The player never holds sound back or orders it by timestamps, so it was left as it is.

**Tries that failed.** A header in the answer was not built: an edge that is asked just after the cut is still on the old timeline, and changes later.
Counting every first keyframe as old as the join was long threw live ones away, and stopped the picture for 3.2 s (seed 29 of `split-drain`).

**Cost.** Across a split, 0.5 s of sound, and in the Go client up to a keyframe period and 0.5 s of pictures. The same if another sender takes the stream over in the moment of a changeover, since that changes the kind of tick too.
A timestamp of sound may move by one sample. With edges of the last release, whose ticks are of any kind, a drain may cost the same gap.

**Left.** Sides with the same kind of tick (bug-two-timelines.md) are not told apart. A side whose pictures come over 500 ms later than the other's can repeat the excess, if its timeline is ahead.

**Tests.** The schedule `split-drain` in `sim`, of which 13 seeds of 30 failed without the fix; `TestSoundIsSentOnItsTimelinesKindOfTick`; `web/test/cursor.test.js` for the player.
The player was not run in a real split. In Chromium, with the next session's timestamps moved by 18,001 ticks in the page, its picture stood for 0.8 s and went on.
