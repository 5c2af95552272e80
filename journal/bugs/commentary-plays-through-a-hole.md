# A stock hls.js that plays a commentary can stop at a change of sender

Ids: none

State: fixed

Found by: repeated runs of the browser test "a stock hls.js that plays a commentary goes on when only the main sender changes"

**How it showed.** The main stream got a new sender within about 0.4 s. Of 114 players on a busy machine, four stopped for good, one more missed the test's limit, and 33 froze for about 3 s.

**Cause.** The break left a hole in the video, while the commentary went on. Chromium plays through such a hole, and shows nothing until it is made to seek.
If the break also skips a segment's number, it is listed as a gap, which was so for 68 of the players and for all of those above. hls.js goes back to fill the hole, takes the gap for an error, and tries the other variants.
Those alternate between Opus and AAC, so it empties its audio buffer each time. It then either has a media error, or sees only one buffered range and so never seeks.

**Fix.** An index with commentaries adds `hold=1` to its playlists. They add `until=` to the address of the old sender's last video segment and part, and the packager makes the last picture in them last until then.
No picture is added, and the names and the recordings stay the same. A packager of 0.7.0 ignores both parameters. Of 36 players, 22 were given a gap. None tried to load it, and the longest freeze was 1.5 s, the next 0.55 s.

**Limits.** A break that leaves 4 s or more of gaps keeps its hole. [Streams without commentaries](short-break-freezes-hls-js.md) were bridged later. Chromium's own player gets the files as before.

**Cost.** A cache may keep a second copy of such a stream's playlists, and of two files of each layer at each change of sender.

**Test.** `TestVideoWithACommentaryHasNoHoleAtAShortBreak` in `internal/packager`.
