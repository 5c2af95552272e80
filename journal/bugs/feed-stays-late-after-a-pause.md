# A feed that has stood still loses audio, and fails over slowly

State: partly fixed

Found by: a model tester, with a beep and a flash every 2 s

**How it shows.** An RTMP feed stood still for 3 s, and went on at real time or 5% faster. 1483a7da ends such a feed.

- The export had all 660 pictures, but silence for the first 1.9 s after the pause, and listed no hole.
- The standby's origin warned `behind`, and advised a lower bitrate. When the other origin was killed 3 s or 6 s after the pause, the video froze for 3.8 and 5.1 s. Without a pause that took 0.7 to 2.2 s.

**Cause.** The gateway [passes the feed on as late as it is](../gateway-pictures-and-clock.md), so each origin must judge the silence. The one that stands by takes the frames for stale until they have stayed late for 4 s.

The origin on air holds audio and video apart until each has its verdict. The audio's came 15 ms sooner. The sender's lease had lapsed and it had a rival, so `blocksRival` in `election.Sender.forward` is what must have dropped all that audio. A longer `heldAudio` was a wrong guess, and changed nothing.

**The fix for the audio.** `Timeline.release` now holds such audio until the video has its verdict too. With that the beep after the pause was whole in both of two runs. The slow failover remains.

Moving the timestamps on at the gateway would end both faults. But a standing queue looks the same there, and a return from a standby could then repeat pictures.

**Tests.** `TestAudioThatHasWaitedAfterAPauseDoesNotOvertakeItsVideo` in `internal/origin/timeline` fails without the fix. `TestAFeedThatHasStoodStillIsOnTimeAgain` in `internal/ingest/clock` is expected to fail. It shows the lateness and not the failover.
