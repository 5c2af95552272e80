# Chromium's own player failed at its second join, or at a join during a pause

State: fixed

Found by: a model tester, in a search for why the bare element's browser test failed now and then

**How it showed.** That player [must get a newer segment](native-player-loads-before-it-plays.md) at the reload with which it begins to play. It often did not.

**Causes.**

- Chromium asks for a playlist with `Range`. If it has a copy and gets another version, it drops the copy and does not keep the new one. So where the page had played the stream before, the reload had no entity tag, and was answered at once. The browser test's bare element follows our player in one page.
- A reload waited only 4 s, and went on at any change, although the playlist might have nothing newer. It could even lose a segment, when a new sender's video came before its audio.
- By reading: a packager without AAC answered `with=aac` with segments that had no audio.

**Fix.** The index gives the playlists one of 60 addresses, by the second of the join. The entity tag holds the newest number, and a reload waits up to 8 s for a higher one.

These are failed joins of four or five pages that joined again and again, with `play()` up to 0.9 s after the metadata.

| | No fault | The sender stops for 5 s in every 12 |
|---|---|---|
| Before | Not run | 57 of 104 |
| With the longer wait | 7 of 39 | 33 of 100 |
| With `joined=` too | 0 of 69 | 0 of 49 |

**Not taken.** An address for each join would let a CDN share nothing. Remembering each client's last playlist would hold every request behind a proxy, which makes players stall. A wait of over 8 s would outlast a CDN's patience.

**Cost.** A CDN fetches up to 60 copies of a muxed playlist each second. One join in 60 meets an address that an earlier one in the same browser had, and is as exposed as before.

**Tests.** `TestChromiumsOwnPlayerGetsAnotherAddressAtItsNextJoin` and `TestAReloadOfTheMuxedPlaylistWaitsThroughAPauseOfTheSender` in `internal/packager`. `TestAMuxedPlaylistLosesNoSegmentAtAChangeOfSender` and `TestAPackagerWithoutAACHasNoPlaylistThatIsMuxedWithIt` in `internal/packager/hls`.
