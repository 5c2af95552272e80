# Ending one session ended its page's other players at their next migration

Ids: record-4 of 69bb8d33
State: fixed
Found by: a model tester, with three stock players that shared a certificate

**How it showed.** `DELETE /sessions/ID` ended one and spared two. At their edge's next drain or death, both were ended as `by-operator`.

**Cause.** An edge refuses the certificate of an ended session for an hour. It took a session that migrated to it for a new one.

**Fix.** A migrating session brings its start, and a bar applies only to sessions that began after it, by one rule in both places.

**Cost.** Edges' clocks are allowed 2 s, so a player that began in the 2 s before the order is still ended if it migrates.

**Test.** `TestABarEndsOnlyTheMigratingSessionsThatBeganAfterIt`.
