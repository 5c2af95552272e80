# Following Apple's rules without an Apple device

**Problem.** iPhones will be much of any audience, and none could be had. A study found 17 places, A to Q, where Spillway differed from a specification or from a peer's known behaviour. **Nothing here has run on Safari.**
The player is tested in Chromium under a script that enforces WebKit's documented rules, and the playlists by the tests' judge. The page `/check/` lets anybody with a device find out the rest.

| | Mismatch | Now | Test |
|---|---|---|---|
| A | No start in Low Power Mode | Any click starts it, and the page asks for one | `iphone.test.js` |
| B | A reconnection mutes | One pool of audio elements, unlocked in each gesture | The same |
| C | Short parts | [Below](#short-parts) | `TestPartsAreLongEnoughAtAnyFrameRate`, and the judge |
| D | systemd gives up | No start limit | `TestSystemdNeverGivesUpOnAService` |
| E | No ffmpeg in the image | Debian's. The conversions' tests pass with its 5.1, but the image has not been built | `TestTheImageHasFFmpeg` |
| F | No full screen or volume | The video's own full screen, and a gain in Web Audio | `iphone.test.js` |
| G | Origins restart together | A disruption budget, and readiness after 45 s. Starting in order would never end, since an origin is ready only with the others | `TestKubernetesTakesOneOriginAtATime` |
| H | Missing tags | Declared by what the sender has sent so far | `TestTheIndexDeclaresWhatTheSenderSends` |
| I | A changed map | [Partly](#a-changed-map) | `TestASenderThatChangesItsSizeKeepsOneMap` |
| J | No compression or HTTP/2 | gzip. Varnish ends no TLS, so the manual says where HTTP/2 goes | `apple_test.go` |
| K | Duplicates in MPEG-TS | No loss | `TestDuplicatesAndFlaggedDiscontinuitiesAreNoLosses` |
| L | OBS's layers by RTMP | **Stays.** OBS asks a configuration service, and Debian's OBS 29 has no such feature to test one with. The manual says so, and `--ladder` makes layers | |
| M, N | Aggregates, ModEx and short chunk headers | Taken | `TestOtherFormsOfTheSameMessagesGiveTheSamePackets` |
| O | No `jitterBufferTarget` | A delay in Web Audio | `iphone.test.js` |
| P | `Retry-After` and 410 | Heeded. **Jitter stays out:** a few origins send, one at a time, with 16 requests open at most | `TestHowLongAnAnswerPausesTheEvents` |
| Q | Reports without a query | [Below](#rendition-reports) | `TestAReportHasTheAddressThatTheIndexGives` |

## The player

Web Audio is used only where it is needed, and only while its context runs. Otherwise the track goes straight to its element. So a rule that was misread costs the volume or the commentary's delay, and not the audio.
Hiding the slider on iPhones was the other choice, and is what happens during HLS.

## Short parts

A part must last 85 to 100% of the target, which is a window of 67 ms. At 8 frames a second, or with a frame missing, no cut falls in it.

| Option | Why not |
|---|---|
| Shorten the last sample | It leaves holes in segments and recordings |
| Always take one frame more, and state the target | Every such part differs from 0.7.1's and misses its hint, and at 8 frames a second a segment's parts come to 0.15 s too little |
| Keep the cuts, and state the least length | At 4 frames a second, the parts of 2 s would come to 2.9 |
| **Keep the cuts while the stated lengths are within 0.1 s, make up the difference in the next part, and otherwise take one frame more** | Chosen. From 24 frames a second, with one in ten missing, no byte changes. A part that does change gets another name |

## A changed map

A discontinuity must lie at the same time in all renditions, and all packagers must count the same ones. They can at a change of sender, whose ordinal comes from the origin. A change of size has no such number, and the audio's segment is listed before the video's keyframe is known.
A browser also changes its size within a segment, where no tag can go. `avc3` is the standard's answer to both. Apple advises against it and some TVs lack it, so only a layer that has been changing gets it: twice, or once within the playlist.
**What stays:** a player that joined before a steady sender's first change gets the new map without a discontinuity, which RFC 8216bis allows and Apple's rules do not. Ending its playlist would stop it for certain.

## Rendition reports

A report needs the other playlist's whole address, but caches share one playlist among all tokens. With the token in it, a cache that follows the manual would hand one viewer's token to the next. A signature in its place would outlast a revocation.
`EXT-X-DEFINE:QUERYPARAM` has the player fill it in, but older players refuse a playlist that has it. So only Apple's player gets it, from iOS 17. Other players get the address without its token, which hls.js matches as a prefix.

## The check of a device

A drain would show a migration, but needs an operator, and moves everybody. So a viewer may ask for its own session's hand-over, which an edge grants once a second.
