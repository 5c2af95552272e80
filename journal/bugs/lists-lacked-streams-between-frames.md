# A live stream was unlisted while an edge had no frame of it

Ids: cascade-3, cascade-8 and history-23 of f187c207

State: fixed

Found by: model testers of the tree and of request histories

**How it showed.** A stream left the list, and was `not-live`, during a takeover among many streams, for 4 s after a split healed, and for 0.2 s when the fleet fell to 8 streams.

**Cause.** A small fleet listed only what had a keyframe in the edge's cache. The directory of a large one knew nothing of waiting senders.

**Fix.** Every fleet lists from the directory. An origin lists a stream as awaited while a sender waits to continue it, for up to 12 s.

**Cost.** A listed stream may get `unavailable` until its keyframe comes. An ended one stays listed until each of the edge's parents has said so or been given up. `TestAStreamIsListedOnlyOnceItCanBeWatched` required that a cold edge omit a stream which its door was serving, and now requires the opposite.

**Tests.** `TestAnUnwatchedStreamStaysLiveThroughATakeover` and that test in `internal/node`; `TestListsStayWholeWhileTheFleetCeasesToBeSelective` in `sim/treesim` checks the directory on which lists now rest, and passed before too.

**Review.** A model reviewer who did not write the change accepted the inverted assertion. The same test shows that this door seats a viewer of the stream at that moment, and the manual of f187c207 already promised a list of the live streams.
