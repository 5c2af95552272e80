# A Go viewer dropped sound alone after a restart with a slow clock

Ids: clients-15, record-14

State: fixed

Found by: model testers (clients; record)

**How it showed.** The fleet restarted with its clock 30 s slow. The packets came, and `Next` yielded nothing for 30 s.

**Cause.** `after=` came only from pictures, so the edge did not shift the timeline, and the viewer took the new sound for repeats. A still picture had the same fault.

**Fix.** The edge's sender reports give both clocks for one instant. When no picture has come for half a second, the viewer turns its last sound into the 90 kHz clock, and resumes after that.

**Tried.** Waiting for 3 s of sound without a picture left a viewer that had just joined exposed: clients-15 still showed.

**Cost.** None measured.

**Test.** `TestSoundWithoutAPictureResumesAfterARestartWithASlowClock` in `e2e/field`.
