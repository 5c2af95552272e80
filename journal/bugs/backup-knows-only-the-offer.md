# A backup knows a session by the streams of its offer

Ids: brink-4, brink-6

State: fixed

Found by: a model tester, on real processes of 46529776.

**How it showed.** Viewers changed their streams within their sessions. The edges then carried 16 to 44 streams where five or one were watched. A drain handed sessions to a backup that had yet to fetch an added stream, and their video froze for up to 3 s.

**Cause.** A lease named the added streams, but not the dropped lines. The verdict on a hand-over compared only the offer's streams.

**Fix.** Leases and proposals name both. The standby keeps one list of the session's lines, from which it subscribes and judges.

**Cost.** A few bytes in the leases of such sessions. A backup of 0.8.0 behaves as before. The tester's scripts were not run again.

**Tests.** `TestABackupLetsGoOfTheStreamsThatAViewerHasDropped` and `TestABackupKeepsUpOnlyOnceItHasTheStreamsThatAViewerHasAdded`.
