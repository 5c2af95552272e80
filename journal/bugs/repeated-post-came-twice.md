# A repeated post reached viewers twice

Ids: turn-4 of 5756ae5e

State: fixed

Found by: a model that read the code, and a model tester of the fixes to messages

**How it showed.** A post whose answer was lost, and that a back end or the balancer sent again, came twice. With doors of f187c207 and newer origins, up to 33 of 165 posts did so with no fault.

**Cause.** Nothing told a repeat from a new message with the same text. An old door posts to every origin, so the one on air could get another's copy first, and then numbered the post again.

**Fix.** A message keeps a digest of its `Idempotency-Key`, and the origin on air confirms a repeat without adding it. The shipped balancer gives a key to each post that has none. An old door's serial number serves as one. Dropping equal texts would have lost a second `goal`.

**Cost.** A back end that repeats a post by itself must send a key, since no server can tell otherwise. Keys last for a stream's last 128 messages. An origin that has caught up after an outage has only those of the last 5 s.

**Tests.** `TestARepeatedPostComesOnce` and `TestAPostFromADoorOfThePreviousReleaseComesOnce` in `internal/node`.
