# A webhook is given up once its stream has 32 later ones

State: open

Found by: a model tester, in the manual

**How it shows.** Stop the receiver, start and stop one stream 20 times, and start the receiver. It gets only the last 32 events. The events of feeds and recordings have a second list of 32, so a flapping feed can push a `recording.ready` out. The origins count each event that they give up.

**Cause.** `tracker.change` settles the oldest event of a list that is longer than `maxPending`. A stream's whole list is stored and copied to the other origins at each change.

**What was tried.** Nothing was built. Some limit must stay, since an outage has no bound and a disk has one. It could be one for all streams together, as that for old events is. But an origin of 0.8.0 settles the surplus for the whole fleet, so a higher limit holds only once no such origin is left.

**Test.** `TestNoEventIsGivenUpForItsStreamsLaterOnes` in `internal/ops/webhook` is expected to fail.
