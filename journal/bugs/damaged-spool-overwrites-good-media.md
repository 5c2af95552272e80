# A damaged segment in a spool replaced another packager's good one

State: fixed
Found by: a model tester, on real processes (vault-14)

**How it showed.** Two packagers shared a prefix, and one had a bad sector in its spool. `export` then failed, with no alert and no hole.

**Cause.** Files were sent before they were compared with their journal, and a wrong checksum only had them sent again. Initialisation sections were not checked, and a segment that had vanished counted as stored.

**Fix.** Only what a journal names is sent, and only if it matches. A damaged initialisation section is made again from a keyframe. A segment that neither the spool nor the bucket has is counted, and gets a hole in the bucket before any journal there names it.

**Cost.** A reader asks the store about each segment in such a hole, since another packager may have brought it.

**Tests.** `TestNoWriteMakesAStoreSayLess` and `TestADamagedInitialisationSectionIsMadeAgainBeforeItIsSent`.
