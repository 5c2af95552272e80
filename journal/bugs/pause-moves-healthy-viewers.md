# When every sender paused, healthy edges handed a few viewers over

State: fixed

**How it showed.** In `faults/relay-last-packet`, 2 of 800 viewers migrated 2 s into the senders' pause. No promise was broken.

**Cause.** We found it by reading the code, and the edge's rig reproduces it. A viewer who loses the last packet before a pause never reports on it. The edge sends the last video packet again, but not the last audio packet, so that feedback stayed overdue.
No other viewer acknowledged anything during the pause, so the edge concluded that it reached nobody.

**Fix.** While all of a viewer's senders are paused, only unacknowledged video counts against the edge.

**Test.** `TestLosingTheLastAudioBeforeAPauseIsNoSignOfACutOffEdge` in `internal/edge`.
