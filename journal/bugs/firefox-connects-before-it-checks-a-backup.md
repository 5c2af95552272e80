# Firefox connects without checking its backups, and so cannot migrate

State: fixed

Found by: running the Firefox browser test many times on a busy machine, where it failed 7 times in 43

**How it showed.** A session was never covered, or its backup took it over and the browser did not follow.

**Wrong guesses.** That the backups were introduced too slowly on a busy machine, but those calls took 1 to 3 ms. That a backup waited longer because it had stalled, but a killed owner's closed connection overrides that wait.

**Cause.** A trace of the checks showed 6 joins of 120 in which Firefox checked only the owner. It usually checks by priority, and so the backups first. Inferred from the trace: it hands candidates to its ICE thread one by one, that thread can start on the first
before it has the others, and a nominated pair ends the checks. The answer listed the owner first. A backup that has never heard the viewer cannot take it over.

**Fix.** Firefox gets the backups first, as libdatachannel does for the same reason. All three edges were then checked in 240 joins of 240.

**Test.** `TestBackupsOutrankTheOwnerAndFollowItUnlessTheClientChecksAsItReads`.
