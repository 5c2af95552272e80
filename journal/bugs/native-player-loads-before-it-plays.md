# Chromium's own player fails if it has loaded everything before it plays

Ids: none

State: partly fixed

Found by: repeated joins of a bare video element, in a search for tests that fail now and then

**How it shows.** The element fails with `DEMUXER_ERROR_COULD_NOT_PARSE` as it starts, with no fault anywhere. That was 8 of 8 joins with `play()` 0.7 s after the metadata.
With `autoplay`, on a busy machine, it was the first join of most new browsers, and 1 of 68 later joins in the same page. By its code, our player starts again after such an error.
Some joins on that machine also stepped back by up to 0.25 s in their first seconds.

**Cause.** This is from Chromium's media log and from a published version of its `hls_rendition_impl.cc`. The player takes the time before it plays for a pause.
If it has fetched all three of its segments by then, it drops them and reloads the playlist. It gives up if that has no newer segment. Otherwise it seeks ahead by the pause, once for the video and once for the audio, and the second seek can be the shorter.

**The fix.** The player has [one muxed playlist](../chromiums-own-player.md), so it seeks once. Its reload carries the playlist's entity tag, and waits for a newer segment.

**What is left.** A shared cache may answer that reload itself for a second. So may the packager, if two elements of one page play the same address, since the browser then sends one of them without the tag.

With 4 to 10 copies at once on four cores, the browser test of a bare element with `autoplay` passed 51 of 52 runs. The failure left no log. With eight busy loops besides, it passed 27 of 30.
In the two failures that were read, the playlist got no new segment for seconds, and in one of them the starved sender had published again. That is [a join during a break](native-player-cannot-join-a-new-stream.md). [Two causes](native-player-fails-at-its-second-join.md) have been removed since.

**Test.** "A bare video element plays if it is started once it has loaded" in `e2e/browser/hls-players.test.js`, and `TestAReloadOfTheMuxedPlaylistThatABrowserHasWaitsForANewerOne` in `internal/packager`. What is left has no test.
