# Some hls.js players freeze after a short break

Ids: leads-14 of f187c207
State: open
Found by: a model tester, on earlier testers' leads

## How it showed

After a break of 1.2 to 2.8 s between senders, one or two of five players froze for 13 to 25 s.

The browser test of stock hls.js can meet it, and does so more often than it did. With six runs at once on four cores, 4 of 36 failed, against 0 of 36 at 1483a7da. Earlier runs on busier cores gave 4 of 40.
Six of those eight froze at a hole that was listed as a gap. The four holes that were read were of 1.0 to 1.9 s, and most began just before a keyframe was due. In the other two the picture went back by a frame. Which change did this is not traced.

## The cause

It is only partly traced. The break leaves a hole in the player's buffer, and is listed as gaps. The frozen players load the new segments, but do not jump the hole. hls.js jumps only if it has marked every entry in the hole as dealt with, which seems to depend on a race with the loading of parts.
In some logs it also changes to AAC. That is not the cause: it freezes with `audio=opus` too.

## The fix

Two were tried with five players at each break, once with both codecs and once with Opus alone. Neither was kept.

| Listing | Froze at break |
|---|---|
| As it is | 10 and 4 |
| The last gap lasts 1 ms | 9 and 2 |
| All gaps last 1 ms, and the segment before them takes their time | 9 and 3 |

A third try listed each gap's parts too, with `GAP=YES`, so that hls.js could not pass over a gap as it goes from part to part. It then met both gaps, took them for errors, and changed variant. All five players froze at the second break.

So the hole itself probably has to go, with silence and a still picture in its place. That was not tried. The still would repeat a picture in a live playlist, and packagers that had different amounts of the old sender would have to agree on it.

A break of under 2 s is a gap only if the old sender ended before its slot's keyframe. Its last picture could begin that slot's segment instead. That was not tried either.

## The cost

None.

## The test

`TestAShortBreakBetweenSendersIsNoGap` in `internal/packager/hls` is expected to fail. It shows the gap, and not the freeze.
