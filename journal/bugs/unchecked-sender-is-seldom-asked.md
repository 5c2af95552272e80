# A sender that stops answering checks is asked only once in 32 s

Ids: row 22 of the review of the checks of f187c207

State: open

Found by: a model reviewer, on the checks

**How it shows.** A sender goes on sending, but answers no ICE checks, which breaks RFC 8445. If it makes keyframes only when asked, viewers who fail over wait for up to 32 s. The expected failure for this was deleted when permits came, although they did not fix it.

**Cause.** The answer to a check is the receipt for a request. Without it, nothing tells a request that has arrived from one that the path still holds. No fix was tried, since asking sooner would break P3 in the second case.

**Test.** `TestASenderThatStopsAnsweringChecksIsAskedInTimeForAMover` in `internal/origin/permit` is expected to fail.
