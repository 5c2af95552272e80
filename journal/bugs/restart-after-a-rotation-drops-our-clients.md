# A rolling restart after a rotation drops our own clients

State: open

Found by: a model tester of the tools (tools-7)

**How it shows.** The secret was rotated, and the edges were then restarted in turn, as the manual advises after a leak. Between 1 and 5 of 12 Go viewers ended with 401. All 12 stock viewers, with the same old token, played on.

**Cause.** At a drain our clients are not served in the interim. One that has no higher edge left must make a new offer, and its token no longer verifies.

**Fix.** None was tried, for lack of time. Such a session could be handed over in the interim once its offer is refused.

**Test.** `TestOurClientsOutlastARollingRestartAfterARotation` is expected to fail.
