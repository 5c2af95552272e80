# `WriteVideo` blocked on a narrow interface

Ids: clients-19, record-17

State: fixed

Found by: model testers (clients; record)

**How it showed.** Calls took up to 0.9 s. Feedback was not read meanwhile, so the publisher raised false alarms.

**Cause.** The session's owner wrote to the UDP socket itself, and waited when its buffer was full.

**Fix.** A goroutine that lives only while datagrams wait writes them, and drops what has waited for a second.

**Tried.** A write that never waits was not built: it would drop the end of every large keyframe on an interface that is only a little slower than the burst.

**Cost.** A copy of each datagram. The first fix kept a goroutine for each session, which `TestSettledSessionsHoldNoGoroutinesAndStillHearAGoodbye` refused.

**Test.** `TestSendingDoesNotWaitForANarrowInterface` in `internal/client/dial`.
