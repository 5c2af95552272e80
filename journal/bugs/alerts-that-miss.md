# Alerts missed a first burst, and a standby's setting

Ids: operator-6, operator-29

State: fixed

Found by: a model tester (operator)

**How it showed.** 1,000 refusals paged nobody. A standby's 4:4:4 had no metric beside the primary.

**Cause.** A counter had no series before its first refusal, and only a stream's first sender was exported.

**Fix.** The reasons that page begin at zero, and the rule counts all that a node has refused in its first minute. Warnings are summed over a stream's senders.

**Cost.** None.

**Test.** `node/alerts_test.go`, and `deploy/alerts_test.yml`.
