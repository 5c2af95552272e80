# A far origin delays webhooks

Ids: trace-9 of 872eb005

State: open

Found by: a model tester of the core

**How it shows.** With an idle origin 600 ms away, `stream.started` takes up to 2.2 s, where the manual says under 1 s.

**Cause.** A round waits for every origin's report, then for every origin to store the event, and then for 0.5 s.

**What was tried.** Nothing, for lack of time. One round trip is needed, so that no origin can send a contradicting event. The other and the pause are not.

**Test.** `TestAnIdleFarOriginDelaysNoStart` is expected to fail.
