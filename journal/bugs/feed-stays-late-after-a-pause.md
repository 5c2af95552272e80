# A feed that has stood still loses audio, and fails over slowly

State: open

Found by: a model tester, with a beep and a flash every 2 s

**How it shows.** An RTMP feed stood still for 3 s, and went on at real time or 5% faster. 1483a7da ends such a feed.

- The export had all 660 pictures, but silence for the first 1.9 s after the pause, and listed no hole.
- The standby's origin warned `behind`, and advised a lower bitrate. When the other origin was killed 3 s or 6 s after the pause, the video froze for 3.8 and 5.1 s. Without a pause that took 0.7 to 2.2 s.

**Cause.** The gateway [passes the feed on as late as it is](../gateway-pictures-and-clock.md), so each origin must judge the silence. The one that stands by takes the frames for stale until they have stayed late for 4 s.
The audio's loss is not traced. The packager got no sign of a loss, so it happens at the origin or before. The likely place is `election.heldAudio`, which keeps 0.7 s for a sender that is off the air, while its video waits 1.5 s for the timeline's verdict.

**What to try.** Keep audio for as long as the timeline may hold video. Moving the timestamps on at the gateway would end both faults, but a standing queue looks the same there, and a return from a standby could then repeat pictures.

**Test.** `TestAFeedThatHasStoodStillIsOnTimeAgain` in `internal/ingest/clock` is expected to fail. It shows the lateness that the origins get, and not the lost audio.
