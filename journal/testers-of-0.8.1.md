# What the testers of 0.8.1 found

Model testers who wrote none of the code ran the unchanged programs as separate processes. The machine was shared, with a load of up to 120 on 32 cores. Each find has a record in [bugs](bugs/README.md), under its id.

| Ids | Part | Build | Finds | What held |
|---|---|---|---|---|
| `core` | Origins, relays, edges and doors, against the promises | 46529776 | 7 | 115 timed episodes broke none of P1 to P3, and 103 kept every limit |
| `decoders` | Firefox, GStreamer, Pion, and AV1 and H.265 by WHIP | 46529776 | 6 | Firefox's simulcast and nine settings of an AV1 encoder were exact |
| `restore` | Backups, upgrades, full disks and power cuts | 46529776 | 15 | Of about 475,000 exported frames, none was changed or out of order. All 6,425 answers of doors to revocations were right |
| `limits` | The fixes of access and pictures | 441d0d1e | 10, of which 5 were partly or wholly new | No limited WebRTC viewer passed its layer in 21 faults. All 206 revocations succeeded through six losses of a zone |
| `takes` | The fixes of recordings, state and webhooks | Up to 47cef1ae | 6, of which 5 were new | Both releases exported the same frames through upgrades and rollbacks. All 885 confirmed messages came once and in order |
| `terms` | The fixes of pacts, moves, full edges and screens | Up to 7d0cc280 | 6, of which 3 were new | 68 episodes of faults, 44 of them beside 46529776, repeated no frame and reused no index. Many with several faults missed time limits |

The fixes of the API's `unreached` had no tester, and nor had the last commits of each part.

## Leads that nobody has followed

- Four of eight fresh seeds of the campaign with all kinds of request broke P4 to P6, in splits and double faults that resemble known bugs. They were not traced.
- Narrowing all that an edge receives gave gaps of 5.2 and 5.3 s.
- One run each of `link` and `link-unstated` failed beside other work, and the second broke P1 for six witnesses. Both passed when they were run again. [The flaws came again beside busy loops](full-edges-on-a-quiet-machine.md), and were the shaped link's losses.
- GStreamer asks for all 8,500 numbers that a takeover skips. One viewer then showed damage, once.
- The Go client never asks for a lost first packet at a change of codec, by reading.
- A restore with `cp -r` extends retention.
- Two fleets' containers on one volume, with their secrets in the environment, may read each other's revocations and usage. Two voters with the same roles can swap directories when both get new host names.
- An AV1 feed that is converted from its start lost 4 of 300 pictures.
- Very late calls together with stalls of an edge and an origin froze viewers for up to 6.9 s. 46529776 did so in one of two such episodes.
- Draining a full edge beside a full backup ends stock sessions that a kill would have kept.
- A node of 0.7.1 can still join a fleet, although the guards against it are gone. The oldest protocol version is still 5.

## The second reading of changed tests

Two of those testers read every test that had been changed. No scenario changed, and the lab's judge is as strict as it was. Five checks that they found looser have been restored. These are still looser, or judge something else:

| Test | How |
|---|---|
| `late-calls-at-busy-edges` | This new schedule's cost of sessions was cut to 5/48 after two seeds had failed, which fits a fleet of 49 edges or more. Its first form is now an expected failure |
| `full-beside-an-empty-edge` | This new schedule was narrowed after it had failed, and no longer kills the edge |
| `an-unproven-path-refuses-migrations`, `a-deep-queue-keeps-collapsing` | These expected failures have become rare, and search 150 and 120 seeds in place of 10. No test holds that gain |
| The test that routine keyframe requests get only a ration | It no longer bounds one viewer who keeps losing its keyframe. By the code, such a viewer can spend every request |
| `TestARecordingStartsAndStopsWhileItsStreamIsLive` | It judges only the replay without stills |
| `TestNothingIsShownPastAGuessThatFallsShortOfTheDrainCursor` | Its door hangs, so no test has an offer that fails after an edge has granted it |
| `TestAKeyframeAfterAStallRepeatsWhatTheLateFramesCarried` | Its three cases now expect the same |
