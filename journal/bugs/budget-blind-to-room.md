# The budget for repairs took every uplink for a full one

Ids: frames-1, frames-3; N37 of f187c207

State: partly fixed

Found by: a model tester (the fixes to senders' frames)

**How it showed.** On an uplink without a limit, two glitches 400 ms apart switched repair off for 1.5 s, and 57% of the frames came. No outage of over 250 ms was repaired.
On a still picture a lost request was never repeated. All three came with [repair-storm.md](repair-storm.md).

**Cause.** The budget knew nothing of the uplink's rate. It took any loss after a large round for an overflow, and the time between a track's packets for the time that a repair takes.

**Fix.** `assemble/gauge.go` times the uplink by the repairs of one round, which leave back to back. A loss over the budget gets 20 requests; the rest follow at the rate that is spare, or are given up if they would come too late.
A loss counts as an overflow only while the round's repairs can still be queued. The wait for repairs in a queue goes by the measured rate, and is at most a third of the patience.
Both scripts now give 100% of the frames.

From 200 ms of round trip on, an outage of a second still cost a group, in the test's model of an uplink with five times its stream to spare. Retries went by a guess of 50 ms and used up the spare rate, and the round that timed the uplink came out of the 700 ms.
Now that round gives the round trip too, and a loss that proves to fit waits that much longer, 350 ms at most. Up to 300 ms every frame comes.

The 20 requests were for the oldest packets. GStreamer at 6 Mbit/s had forgotten those, so the uplink was never timed, and a keyframe later in the outage was given up with them. They are now for the newest.
With two outages of a second in 20 s, at a round trip of 200 ms, in one to four runs each on a busy machine:

| Frames that came | The last release | Before | After |
|---|---|---|---|
| 3 Mbit/s, 1% loss | 97% | 96% | 100% |
| 6 Mbit/s | 92% | 74% | 94% |
| 6 Mbit/s, 1% loss | 91% | 68 to 71% | 79% |

The last row is still short of the release. In the model, retries for the forgotten packets use up the budget, and a loss in the next group then costs that too: `TestRetriesForForgottenPacketsLeaveTheNextGroupItsRepairs` is expected to fail.
Taking those retries out of the budget mended that test, but gave 70 and 71% with GStreamer, and was dropped.

**Tries that failed.** After the first 20, what was left of a loss could fit the budget, and filled a narrow uplink: a gap of 4 s. A loss that was too large now stays so.
The track's rate also left out lost packets, so an outage made a narrow uplink look wide.

**Cost.** On a narrow uplink 20 repairs are wasted after each long outage. On a wide one the repair takes one more round trip than in the last release.

**Test.** `TestAnUplinkWithRoomHasLongOutagesRepaired`, `TestAFarUplinkWithRoomHasLongOutagesRepaired`, `TestAKeyframeInAnOutageIsRepairedThoughTheSenderHasForgottenItsStart` and `TestLossesAfterAGlitchAreRepairedOnAnUplinkWithRoom` in `internal/media/assemble`; `TestALostRequestIsRepeatedOnAStillPicture` in `internal/origin`.
