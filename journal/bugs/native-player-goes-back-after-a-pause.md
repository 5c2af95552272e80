# Chromium's own player goes back to where it joined after a break

Ids: spool-9 of 880e22cd, socket-5

State: partly fixed

Found by: a model tester of recent fixes to the packager, and one of clients and connectors

**How it shows.** The player shows its pictures again from where it began, and stays that far behind. No error fires. That breaks P2, and f187c207 has it too.

| Break | What the testers saw |
|---|---|
| A sender pauses for 2.5 to 9 s, about 3 s after the join | One or two of ten staggered players went back 8 s, in each of 11 runs |
| The origin on air is killed, 10 to 53 s after the join | A few players went back 16 to 48 s |

**Cause.** It is a missing case in Chromium's `HlsRenditionImpl::CheckState`, in `media/filters/hls_rendition_impl.cc`. That compares the newest timestamp that either decoder has read with each rendition's buffer. It handles a time inside the buffer, and one after its end.
A time that equals the end to the microsecond is taken for one before the start, so the player seeks to the start. It clears old media only with 10 s in hand, which it never has here, so the start is where it joined.

The player counts audio and video each from its own first sample. 375 frames of AAC last exactly 8 s, and so do four segments of video. So every 8 s a segment of audio can end exactly where one of video begins.
If the player has run dry there, its decoder reads the next segment's first picture before the audio has been fetched. That is why it goes back a multiple of 8 s, and why few players are struck.

The media log of Chromium 156 agrees. After an origin's death, a struck player had audio up to `16.0`, fetched one segment of video, and sought to `0.0`. The source that we read was a fork's copy, not that of this build.

**What was tried.** Keeping the AAC playlist through a pause, which was the first suspect, did not cure it.

The second try had each part of AAC say that its last frame is one sample shorter: `cutter.closePart` passed `end - 2` to `Fragment` for AAC. Pictures lie at multiples of 100 µs, and the audio then ends between those.

| Players or runs | Without it | With it |
|---|---|---|
| Went back 8 s, after a pause of 3, 5 or 7 s that was aimed at that moment | 7 of 15 | 0 of 15 |
| Went back 8 s or more after an origin's death | 1 of 40 | 0 of 28 |
| Failed to join, in a page that had played before | 0 of 15 | 0 of 15 |
| Failed to join, in a new page on an overloaded machine | 4 of 20 | 12 of 20 |
| Passed `hls-players.test.js` | Not run | 3 of 3 |

So it works, but it was not kept, because we did not show it safe. The one failed join that we read had all three segments before it began to play, which is a race that Chromium also loses without the change. Players of one run fail together, and there were four runs of each, so the difference may be chance. There was no time to settle that.
The try also changes recordings and exports, and the AAC that Safari and TVs get, which we cannot test. The next try should begin with those joins.

It also leaves the mirror case, in which a frame of AAC lies exactly at the video's end. That follows from the source, and we have not seen it. The video cannot be shortened alike, since packagers of two versions must give the same bytes for one name.

**Also seen.** On the overloaded machine, players stepped back in their first seconds: by up to 0.1 s in 6 of the 30 with a pause, and by 1.1 to 1.7 s in 5 of the 40. The log shows two seeks as a player starts, the second to an earlier time. We did not trace that further.

**The fix.** That player now gets [one muxed playlist](../chromiums-own-player.md), in which neither case can arise. The shorter AAC parts were therefore not tried again.

**Without HTTPS** (K5 of 46529776) the browser sends neither `Sec-Fetch-Dest` nor `Sec-CH-UA-Mobile`, and we had concluded that nothing tells its player from hls.js. That was wrong.
Its requests have `Accept-Encoding: gzip, identity;q=1, *;q=0`, which a script cannot set. The packager now goes by that too, and so do our rules for Varnish. That mends all three faults of separate playlists, where shorter AAC parts mend half of one and change what is recorded.

**What is left.** Another cache that serves plain HTTP may rewrite that header. The player then gets the index of any other.

**Test.** `TestMuxedSegmentsHaveAllTheAudioInStepAndUnbroken` in `internal/packager/hls`. `TestSeparatePlaylistsHaveNoSampleExactlyAtAnEnd` there is expected to fail. `TestChromiumsOwnPlayerIsKnownWithoutHTTPS` is in `internal/packager` and, through Varnish, in `e2e/hls`. "A bare video element gets one playlist without HTTPS too" runs the real browser.
