# Chromium's own player often cannot join if keyframes are 4 s or more apart

State: partly fixed

Found by: a model tester of recordings, HLS and the gateway (reel-5), and one of recent fixes (near-2 of bcebadf8)

**How it shows.** Live HLS fails at once with `DEMUXER_ERROR_COULD_NOT_PARSE` or `COULD_NOT_RENDER`. That was 10 joins of 13 with 250 pictures between keyframes, 2 of 7 with 150, 3 of 13 with 120, and none of 18 with 90 or fewer. f187c207 has it too.

**Cause.** An encoder that ignores keyframe requests gives segments without a keyframe. The player evidently begins three whole segments before the end, whether that one has a keyframe or not.

**The fix.** That player's index names playlists that stay a fixed number of segments behind, chosen so that it begins at a keyframe. Nothing waits for a keyframe.

**What was tried.** The index was at first held until a keyframe was in the right place. That took up to 8 s, or 9.5 s through the cache rules, for every client that gets AAC alone. It broke the promise of 2 to 4 s, and did not help with groups of over 8 s.
An address that names the moment of the join was not built. A cache would need a copy of the playlist for each such moment.

**The cost.** With keyframes over 2 s apart, that player is up to one keyframe interval further behind. That also about doubles the freeze at a break (spool-4): 7 to 14 s for one of 5 s, where it was 3 to 4 s. The fix stays, since most such joins fail without it.

**What is open.** A cache may answer with a playlist from another moment than the index's. Chromium sends the headers by which it is recognised only over HTTPS and to the local machine. Groups of over 17 s do not fit the window.
With several layers, the player changes layer at a segment without a keyframe, and fails (spool-3). Offering it one layer was not tried.
Ending the lag at a break was tried, and undone. One reload then brought four segments, and 10 of 19 players skipped a keyframe and died (spool-10). Two packagers also disagreed on where a break was (spool-11).

**Test.** `TestABrowsersOwnPlayerBeginsAtAKeyframeWithoutWaitingForOne` in `internal/packager/hls`. These are expected to fail. They check the playlist, and run no browser.

| What is open | Test |
|---|---|
| A change of layer | `TestEveryOfferedLayerCanBeChangedToAtEverySegment` |
| A cache | `TestABrowsersOwnPlayerBeginsAtAKeyframeThroughACache` |
| Plain HTTP | `TestChromiumsOwnPlayerBeginsAtAKeyframeWithoutHTTPS` in `internal/packager` |
| Groups of over 17 s | `TestABrowsersOwnPlayerBeginsAtAKeyframeOfAVeryLongGroup` |
| The longer freeze at a break | `TestOneBreakStopsAPlaylistThatStaysBehindOnlyOnce` |

**Review.** A model reviewer who did not write the change read the four tests that this one replaced, none of which f187c207 had. It is stricter for groups of up to 17 s, with 4 s where they allowed 8, and sound in step.
It had dropped the check that an index does not wait with groups of 20 s. That passes, and is back as `TestAnIndexDoesNotWaitForAKeyframeThatComesTooLate`. A run with such groups confirmed that the player then begins at no keyframe.
