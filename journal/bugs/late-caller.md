# A caller that fell behind stayed behind

Ids: clients-21, players-3, players-8, players-9

State: fixed

Found by: model testers (clients; the fixes to the clients)

**How it showed.** After 12 s without `Next`, nothing was skipped.

**Cause.** The queue counted frames, and dropped the newest when it was full.

**Fix.** `client/queue.go` drops what has waited 4 s, and then that stream's deltas up to a keyframe. When it skips a delta for the caller and no keyframe of that stream is queued, it asks for one.

**Tried.** The first fix asked every stream, and only once the queue was empty. A caller that played sound in real time never emptied it (players-9), and a stream that had ended
kept the others' senders being asked (players-3). `Next` also looked at its context only when the queue was empty (players-8). Sound now waits 3 s while a picture lacks its keyframe, so that the keyframe does not expire too.

**Cost.** None.

**Tests.** `client/queue_test.go`, and `TestWatchesOtherServers` in `client`.
