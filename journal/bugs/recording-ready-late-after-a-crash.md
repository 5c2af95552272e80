# `recording.ready` came late after a sender was killed

Ids: record-5 of 69bb8d33
State: partly fixed
Found by: a model tester, who killed one sender as another said goodbye

**How it showed.** The event came 54 s after the kill, and 40 s after `stream.ended`. The manual says 20 to 30 s.

**Cause.** The tree ends the stream when the silent session times out, after 30 s. Only then did the recorder begin its 20 s for a sender to come back.

**Fix.** Those 20 s count from the last frame. The end itself waits for one round of copies.

**Cost.** A sender that comes back after about 35 s now gets two events, where that took 50 s. The session's 30 s remain, so the manual now counts from `stream.ended`.

**What is left.** After a sender's crash the event still comes about 38 s after the last frame, where the manual of 0.8.0 said 20 to 30 s. No test is expected to fail on that.

**Test.** `TestALostSendersSilenceCountsTowardsItsRecordingsEnd`.
