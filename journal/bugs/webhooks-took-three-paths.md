# The webhooks of feeds and recordings bypassed their stream's queue

State: fixed

Found by: three model testers (vault-1, vault-10, vault-13, ledger-1, ledger-13, ledger-14 and restore-4)

**How it showed.** `feed.lost` never came if the feed was back before the receiver, and nothing counted it. `recording.ready` overtook `stream.started` after an outage, came from a partition's minority, and said `"live": false` with the latest timestamp of a stream that was on air. A second origin sent 15 s into a `Retry-After` of 60 s.

**Cause.** There were three senders. That of feeds kept an event only in memory while the trouble lasted. That of recordings posted at a packager's call, past the queue, the panel and the limit of 16. A pause was known only to the origin that was told.

**Fix.** Both kinds are notices in their stream's `History`, which is stored, copied and sent by the one queue. A notice takes `live` and `timestamp` from the stream's latest event as it is sent. A packager's call queues its event and waits until that is settled. Origins report their own pauses, and pass on no other's, so none can prolong itself.
Notices have their own lists, because 0.8.0 takes an unknown type in `Pending` for an end, and a flapping feed must not push a stream's events out.

**Cost.** A receiver that refuses a notice holds back its stream's later events. `recording.ready` waits up to half a second for a round, and can now be given up like any event. A rollback drops waiting feed events.

**Giving up.** An event used to be dropped after 24 hours, whatever the cause. It now stays while the receiver takes no connection or answers 503, up to 10,000 events in all. Other failures may lie in the event itself, and only sending a later one out of order could tell.
The limit of 32 for a stream stays. Some limit must, since an outage has no bound and a disk has one. A higher one would not hold beside 0.8.0, which settles the surplus for all origins.

**Tests.** `TestEventsOfFeedsAndRecordingsOutlastAnOutageAndTheirOriginInOrder`, `TestTheRecordingOfALiveStreamLeavesItLive`, `TestEveryOriginObeysRetryAfter` and `TestAnEventOutlastsADayOnlyWhileItsReceiverIsAway`.
