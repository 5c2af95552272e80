# A webhook is given up once its stream has 32 later ones

State: partly fixed

Found by: a model tester, in the manual

**How it shows.** Stop the receiver, start and stop one stream 20 times, and start the receiver. It gets only the last 32 events. The events of feeds and recordings have a second list of 32, so a flapping feed could push a `recording.ready` out. The origins count each event that they give up.

**Cause.** `tracker.change` settles the oldest event of a list that is longer than `maxPending`. A stream's whole list is stored and copied to the other origins at each change.

**What is fixed.** Only the events of feeds count towards the second list's limit. A `recording.ready` waits until 10,000 events do in all. An origin of 0.8.0 keeps no such list.

**What remains.** Starts and ends. Some limit must stay, since an outage has no bound and a disk has one. A higher one needs as long a memory of settled events, which is copied to every origin each 2 s while the stream is on air. And an origin of 0.8.0 settles the surplus for the whole fleet. The last events always give the stream's state.

**Tests.** `TestNoEventIsGivenUpForItsStreamsLaterOnes` and `TestAFlappingFeedPushesNoRecordingsEventOut` in `internal/ops/webhook` pass. `TestNoStartOrEndIsGivenUpForItsStreamsLaterOnes` is expected to fail.
