# Newcomers were told not-live while a standby was sending

Ids: record-3, media-10
State: fixed
Found by: a model tester (record, media)

**How it showed.** The primary left cleanly, or its origin was drained. Until the standby's keyframe, 2.5 s later, offers got 409.

**Cause.** Edges ended the stream with the publication, and knew nothing of waiting senders.

**Fix.** Origins list their waiting senders in every beat, and relays pass that on. An edge keeps the stream and its last group while one waits, for up to 12 s, as it does when a primary crashes.

**Cost.** A few bytes in each beat for each standby. An edge that starts in that time has nothing to keep.

**Test.** `TestAStreamStaysLiveUntilItsStandbyHasTakenOver` in `treesim`.
