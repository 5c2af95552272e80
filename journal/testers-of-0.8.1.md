# What the testers of 0.8.1 found

Model testers who wrote none of the code ran the unchanged programs as separate processes. The machine was shared, with a load of up to 120 on 32 cores for the first six, and of up to 90 on 8 cores for the others. Each find has a record in [bugs](bugs/README.md), under its id.

| Ids | Part | Build | Finds | What held |
|---|---|---|---|---|
| `core` | Origins, relays, edges and doors, against the promises | 46529776 | 7 | 115 timed episodes broke none of P1 to P3, and 103 kept every limit |
| `decoders` | Firefox, GStreamer, Pion, and AV1 and H.265 by WHIP | 46529776 | 6 | Firefox's simulcast and nine settings of an AV1 encoder were exact |
| `restore` | Backups, upgrades, full disks and power cuts | 46529776 | 15 | Of about 475,000 exported frames, none was changed or out of order. All 6,425 answers of doors to revocations were right |
| `limits` | The fixes of access and pictures | 441d0d1e | 10, of which 5 were partly or wholly new | No limited WebRTC viewer passed its layer in 21 faults. All 206 revocations succeeded through six losses of a zone |
| `takes` | The fixes of recordings, state and webhooks | Up to 47cef1ae | 6, of which 5 were new | Both releases exported the same frames through upgrades and rollbacks. All 885 confirmed messages came once and in order |
| `terms` | The fixes of pacts, moves, full edges and screens | Up to 7d0cc280 | 6, of which 3 were new | 68 episodes of faults, 44 of them beside 46529776, repeated no frame and reused no index. Many with several faults missed time limits |
| `record` | The core and the API, against the promises | 69bb8d33 | 5 | Six campaigns, three of them beside 46529776, had 84 episodes of faults and 2.8 million frames. None was damaged or repeated, and no message of 4,406 was lost |
| `feeds` | RTMP and SRT encoders, and HLS | 69bb8d33 | 5 | 12,669 pictures of HEVC were exact through outages. About 30 settings of encoders played through a restart |
| `keeper` | Recordings, upgrades and rotations | 69bb8d33 | 6, of which one lost data | Of 35,887 frames exported after 29 faults, none was changed. 18 restarts between the releases gave no gap of a second |
| `posts` | The later fixes of recordings, messages and the API | 1c94bc4f | 4, all of them new | 46529776 exports the new journals. Late copies into a spool survived a drain and a crash |
| `drains` | The later fixes of pacts, drains and `check` | 1c94bc4f | 5, of which 3 were new. Four need a mixed fleet | In fleets of one release, every viewer that `check` had room for got in. A rolling upgrade's worst gap was 0.8 s |
| `views` | The later fixes of the pages | 1c94bc4f | 2, of which one was new | 24 styles of video were no worse in either browser |

No tester has tried what came after 1c94bc4f. That is the fixes for those last three testers' finds and for keeper-4, keeper-5, feeds-5 and record-5, those of held lines and of a false `busy`, and four for seeds that had failed. A model who wrote none of them has read them.

## Leads that nobody has followed

- Four of eight fresh seeds of the campaign with all kinds of request broke P4 to P6, in splits and double faults that resemble known bugs. They were not traced.
- Narrowing all that an edge receives gave gaps of 5.2 and 5.3 s.
- GStreamer asks for all 8,500 numbers that a takeover skips. One viewer then showed damage, once.
- The Go client never asks for a lost first packet at a change of codec, by reading.
- A restore with `cp -r` extends retention.
- Two fleets' containers on one volume, with their secrets in the environment, may read each other's revocations and usage. Two voters with the same roles can swap directories when both get new host names.
- An AV1 feed that is converted from its start lost 4 of 300 pictures.
- Very late calls together with stalls of an edge and an origin froze viewers for up to 6.9 s. 46529776 did so in one of two such episodes.
- Holes of a single frame, and those of AAC, stay listed after a copy has filled them. A restore with `cp -r` extends retention.
- With a zone cut off, a restarted voter that was the only origin in reach accepted no token for 60 s, in two runs of two.
- `watch_seconds` was about 12 s low on edges that stuttered. Viewers lost about 20 frames while an edge of 46529776 drained, on a busy machine.
- After a restart of an AV1 feed, Go viewers lost about 1 s. Commentaries beside H.264 begin up to 0.35 s off in HLS. A feed that begins in mid-group gets a false `no-sender-reports`.
- GStreamer 1.22's `playbin` showed no picture by HLS. HEVC with intra refresh stayed dark after a restart, on a starved machine.
- After splits, a bucket's plain playlists lack up to 2.5 s at each joint. A lifecycle rule can take a stream's last ten minutes early.
- By reading: a quoted `SPILLWAY_RECORD` in a Docker file counts as a directory; a reading of a JWKS that fails quickly discards an earlier one; our players that share a barred certificate are refused when they reconnect.
- Draining the only door with a relay freezes its viewers for 1.2 s, which 69bb8d33 did not in one run.
- By reading: a backup looks for a sender of the offer's first stream, which the viewer may have dropped. One viewer who presses can starve the routine keyframe requests.
- By reading: a rendition that begins after a lifecycle rule's cut makes an export with a late start fail again.
- On a machine that stood still for 5 s, the test of a hidden tab once read a picture with no number.

## The second reading of changed tests

Five of those testers read the tests that had been changed, up to 1c94bc4f. No scenario changed, and the lab's judge is as strict as it was. Five checks that they found looser have been restored. These are still looser, or judge something else:

| Test | How |
|---|---|
| `late-calls-at-busy-edges` | This new schedule's cost of sessions was cut to 5/48 after two seeds had failed, which fits a fleet of 49 edges or more. Its first form is now an expected failure |
| `full-beside-an-empty-edge` | This new schedule was narrowed after it had failed, and no longer kills the edge |
| `an-unproven-path-refuses-migrations`, `a-deep-queue-keeps-collapsing` | These expected failures have become rare, and search 150 and 120 seeds in place of 10. No test holds that gain |
| The test of a viewer who loses its keyframe | It no longer bounds that request to two frames, since the viewer now has a ration. The ration's own test has its first form again. Its 12 s were chosen after 10 s had failed another test |
| The expected failure of an edge with a poor link | It now loses 20 to 25% of the packets, since the first form no longer failed often enough. Nothing pins the narrowed link |
| `a-held-line-costs-a-mover-its-stream` | After its fix it still failed 3 of 80 runs for another cause. The passing schedules have fewer viewers, and the first form is the expected failure `an-added-stream-takes-a-movers-room`. A second reader found them weaker |
| The tests of a relay's end | None calls `SessionDisowned` apart from `SessionEnded` |
| `check.test.js` | It no longer reaches a fleet without a packager |
| `TestARecordingStartsAndStopsWhileItsStreamIsLive` | It judges only the replay without stills |
| `TestNothingIsShownPastAGuessThatFallsShortOfTheDrainCursor` | Its door hangs, so no test has an offer that fails after an edge has granted it |
| `TestAKeyframeAfterAStallRepeatsWhatTheLateFramesCarried` | Its three cases now expect the same |
