# A webhook was sent before it was stored

State: fixed

Found by: a model tester of the operator's state (state-7, state-8, state-9), and a model's review of the promises

**How it shows.** A stream stayed live for the receiver if its only origin died within half a second of `stream.started`, or had no `--state-dir`. It also did if one of two origins counted an outage as an end, and later died: the other then sent the real end under the ID of the first. After an outage of the only origin, an end had the time of the restart, or became a takeover.

**Cause.** Whoever carried on did not know what the receiver had been told. The file was written on a timer of its own, and had no time of being last on air. Origins exchanged histories only when they met.

**The fix.** Each round writes what has changed to disk, and passes it to the origins that answer, before anything of it is sent. A history has the time when its session was last on air, stored every 2 s, and whether it said goodbye. A session that begins over 10 s after that gets an end before it, if every origin answers. Without `--state-dir` the file is in the user's configuration directory.

**Not chosen.** A time in the ID of an end would make two origins give one end two IDs. One origin that decides for all would miss the senders of an origin that only another reaches. Requiring `--state-dir` would stop every such origin at the upgrade; now only those stop that can write nowhere.

**Cost.** An event waits for one write, up to 2 s, and one call. While a stream is live, there is one of each every 2 s. An event that a failing disk did not take is sent all the same. Origins of 0.7.0 pass nothing on, so the reused ID stays possible until they are upgraded.

**Tests.** `TestAStreamEndsAlthoughItsOnlyOriginDiesAsItsStartIsDelivered`, `TestEveryStreamEndsAlthoughOriginsCountedItsOutageDifferently`, `TestALoneOriginKeepsItsUnsentWebhooksByDefault`, `TestAnOutageOfTheOnlyOriginEndsItsStreamsWhenTheyWereLastOnAir`, and the schedule `webhooks-at-random`.
