# An edge's history kept every offer that never connected

State: fixed

Found by: `TestSessionsLeaveNothingBehind`, which failed in one run of three

**How it showed.** A second round of 900 sessions grew an edge's heap by 10.4%, against a limit of 10%.

**Cause.** The history for complaints keeps about 1.2 kB of each ended session, up to 20 MB. A third of the test's sessions never connect.

**Fix.** Those are left out, as they are from the session log, and a stay's events take no spare room. The growth was then 4.5 to 5.5% in four runs. The second change alone gave 9.6 to 10.1%.

**Cost.** A history shows a failed start only by the player's own report. One that is sent through a session that has already ended unconnected is refused.
