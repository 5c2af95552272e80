# A crowd that waits for one broadcast keeps another's newcomers out

State: open

Found by: a model tester of access (access-9)

**How it shows.** 1,500 viewers waited for a broadcast that had not begun, at two empty edges with `--no-door --max-mbit 50`. Newcomers to a live broadcast heard `busy`. Eight of 20 waited over 3 s, and the longest 16 s.

**Cause.** `Credits.ChargeOffer` charges each `not-live` against the edge's joins. The door's `serveLine` spends each credit on the next waiter, even if its answer is known.

**Fix.** None was tried, for lack of time. A door could share one `not-live` among all offers for the same streams.

**Test.** `TestKnownIssues/waiters-use-up-the-join-credits` in `internal/sim` is expected to fail. It shows the refusals, but not waits of over 3 s.
