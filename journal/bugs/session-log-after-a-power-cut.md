# After a power cut, the session log's next line was no JSON

State: fixed

Found by: a model tester (restore-10)

**How it showed.** On ext4 the file ended in about 500 zero bytes, and the first line after the restart was joined to them.

**Cause.** Opening the log did not look at its end.

**Fix.** It removes the zero bytes and any half line, and ends a whole one. That costs one read at the start.

**Test.** `TestALineAfterAPowerCutStandsAlone`.
