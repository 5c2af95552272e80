# Some hls.js players freeze after a short break

Ids: leads-14 of f187c207
State: fixed
Found by: a model tester, on earlier testers' leads

## How it showed

After a break of 1.2 to 2.8 s between senders, one or two of five players froze for 13 to 25 s.

The browser test of stock hls.js can meet it, and does so more often than it did. With six runs at once on four cores, 4 of 36 failed, against 0 of 36 at 1483a7da. Earlier runs on busier cores gave 4 of 40.
Six of those eight froze at a hole that was listed as a gap. The four holes that were read were of 1.0 to 1.9 s, and most began just before a keyframe was due. In the other two the picture went back by a frame. Which change did this is not traced.

## The cause

The break leaves a hole in the player's buffer, and is listed as gaps. hls.js goes from the old sender's last part straight to the new sender's first, and so never meets the gap entries.
At the hole it jumps only if it can walk over entries that it has dealt with, and the gaps are not among those. If it goes back for them, it takes them for errors and changes variant.
It is not the change to AAC that freezes it: it freezes with `audio=opus` too.

## The fix

Two were tried with five players at each break, once with both codecs and once with Opus alone. Neither was kept.

| Listing | Froze at break |
|---|---|
| As it is | 10 and 4 |
| The last gap lasts 1 ms | 9 and 2 |
| All gaps last 1 ms, and the segment before them takes their time | 9 and 3 |

A third try listed each gap's parts too, with `GAP=YES`, so that hls.js could not pass over a gap as it goes from part to part. It then met both gaps, took them for errors, and changed variant. All five players froze at the second break.

So the hole itself had to go. The old sender's last picture now lasts until the new sender's first, as it already did beside a commentary, and its audio gets silence up to there. Both are made when the file is asked for, by a parameter of its address. No picture is added, and names and recordings stay the same.

Eight players watched each of 14 breaks, two with each limit on the gaps that are covered. The table has the longest freeze in seconds. Both players of a pair agreed within 0.2 s.

| Break, s | Gaps, s | As it was | Under 2 s | Under 4 s (chosen) | Any |
|---|---|---|---|---|---|
| 0.3 | none | 0.1 | 0.6 | 0.6 | 0.6 |
| 0.5 | 0.3 + 0.4 | 3.5 | 0.8 | 0.8 | 0.8 |
| 0.7 | 0.2 | 3.1 | 0.9 | 0.9 | 0.9 |
| 1.0 | 0.6 | 1.0 | 1.5 | 1.3 | 1.5 |
| 1.3 | 1.5 | 2.5 | 1.7 | 1.7 | 1.7 |
| 1.8 | 1.8 | 3.0 | 2.3 | 2.3 | 2.3 |
| 2.5 | 2.0 + 0.3 | 3.5 | 3.5 | 2.8 | 2.8 |
| 3.5 | 1.9 + 1.9 | 3.5 | 6.4, and then 11 s behind | 3.8, and 5 s behind | 3.8 |
| 7.0 | not read | 7.7 | 7.7 | 7.7 | 7.6, and then 10 s behind |

The breaks that the table leaves out were within 0.7 s of each other. With gaps under 4 s, no bridged player tried to load one. Without a bridge, they did at seven breaks of twelve.
These runs met no freeze of 13 s in any column, so they show the gap's error gone, and not that freeze itself.

Three other ways were only thought through. A segment that holds the new sender's first keyframe would repeat its timed messages. Playlists whose time leaves the break out would no longer follow the timeline, which our player needs.
Letting the old sender's last picture begin a slot would remove only some gaps.

**That was only half of it.** With the bridge, the browser test still froze in 4 of 120 runs on crowded cores. The player's log of one more such freeze showed the rest. When the new sender's first audio is several parts, and comes before its video, hls.js keeps it until it knows the video's time for that discontinuity. It then drops the first part, and loads no more audio.
Our own player had met that, and asks for playlists without discontinuity tags. Now every script in a page gets those, and the bridge. Other players get neither, since the tags are what the standard asks for, and no such player was seen to freeze.
The test then passed 96 runs of 96 on crowded cores. Delaying requests at random had not shown this fault, in 160 breaks of a player with the tags.

## The cost

A player that had enough buffer to jump a very short break now shows it, as a still of that length. It can end up to 4 s further behind, until it catches up.

## The test

`TestAShortBreakBetweenSendersLeavesNoHoleInAPlayersBuffer` in `internal/packager/hls`. It replaces an expected failure, which asked that no gap be listed. Gaps are still listed, since their numbers must be the same at every packager, and the new test checks the media instead.

**Review.** A model reviewer who did not write the change found the new test stricter in kind, since it reads the media. But at the two longer breaks the old sender's parts were no longer listed, so their check crossed no break. It now also looks 0.7 s after each, and counts the lists that lead across.
