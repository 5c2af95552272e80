# Two origins took a stream from each other

Ids: cascade-17 of f187c207

State: fixed

Found by: a model tester (cascade)

**How it showed.** Each origin reached one relay, and edges reached both. With 60 other streams, the sender changed nine times in 30 s.

**Cause.** Each origin heard of the other's publication only through the stream's record, which had its turn in the reports too seldom.

**Fix.** A waiting sender's claim, like an ask, puts the record into every report.

**Cost.** Reports have one more record for each stream with a standby.

**Tests.** `TestOriginsThatShareNoRelayLeaveThePrimaryOnAir`.
