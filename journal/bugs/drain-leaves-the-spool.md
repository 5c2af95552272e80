# A drain called a packager empty while its spool had the only copy

State: fixed

Found by: a model tester, on real processes with SeaweedFS

**How it showed.** The store was cut off for the last 14 s of an event. `drain` said "p1 is empty", and named no risk, so whoever then discarded the machine lost those 14 s. A packager that was drained 3 s after a stream's end, and replaced, never sent `recording.ready`, which it would have after 27 s.

**Cause.** A node's report knew of viewers, senders and children, and not of the spool.

**Fix.** The report counts the recordings that need the spool: those that cannot be copied, and those that have ended and are not announced. A node is not empty while it has any. A draining packager copies twice a second, and no longer waits 20 s for a sender to return. If one does, the event comes again, as it does for any later take.
A packager that is told to stop waits 10 s for that, and its log then names the spool that must be kept. A live stream does not hold a drain up while the store takes it.

**A disk that is lost without a drain** took the unsent event with it (ledger-9). The bucket now has a mark for each stream, which is emptied once the recording has been announced, since the key may not delete. A packager that starts lists the marks, and finishes each recording whose stream is over. The tree's memory of streams would not do, because a fleet of one node loses that too.
It costs a small object for each stream, a write with each new copy of a journal, and a listing at each start. The event comes about 50 s after the start, and may be a repeat.

**Tests.** `TestASpoolThatLeavesFinishesAnEndedRecordingAtOnce`, `TestASpoolIsNeededWhileItsStoreOrReceiverIsDown` and `TestARecordingIsAnnouncedAlthoughTheSpoolIsLostJustAfterItsEnd`.
