# Viewers of an ended broadcast still counted

State: fixed

Found by: a model tester who ran a fleet as an operator (W38, W41)

**How it showed.** A player that stayed connected after the last sender had left still counted, and watch time rose from 8 s to 35 s. As a paused edge woke, the fleet page counted seven viewers of five.

**Cause.** A viewer was any session that an edge looked after, whether or not there was anything to watch, and whether or not the edge still had the right to serve it.

**Fix.** A session counts while one of its streams has had a sender in the last 3 s. That spans a change of senders, and a paused sender still counts. Its backups are told, so the line of a session whose edge dies gains no idle seconds either.
A session whose lease has lapsed with a backup that could take it over counts as leaving. That is read from the lease itself, since the operator's question can come before the shard's first tick after the pause.

**Tests.** `counts-end-with-the-broadcast` and `counts-as-an-edge-wakes` in `internal/sim`.
