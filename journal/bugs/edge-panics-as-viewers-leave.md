# An edge panics while viewers leave

State: fixed

Three of 364 edges crashed at the end of [the first run of 400,000](../four-hundred-thousand.md), as their viewers left. That is about one crash in 130,000 departures.

`Edge.Watched` runs on the cascade's goroutine, and read each viewer's stream names from `viewer.streams`. The viewer's shard clears those when the session ends, without the roster's lock.
A string that is read while it is cleared can have its old length and a nil pointer. `ListBackups` read the same names from a request's goroutine.

Both now read a list that never changes after admission. We read every other visitor of the roster, and they touch only atomics and fields that are fixed at admission.
`TestWatchedReadsNothingThatAClosingViewerClears` failed before the change. This may also be why [an edge once ended unbidden in `scale/share`](../sizing-the-event.md#one-share-on-one-machine).
