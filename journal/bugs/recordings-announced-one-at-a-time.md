# Recordings that ended together were announced one at a time

Ids: vault-9

State: fixed

Found by: a model tester

**How it showed.** Twelve streams ended together, and the receiver took 4 s for each event. `recording.ready` came up to 70 s after the end.

**Cause.** The packager waited for each announcement before it began the next.

**Fix.** `Recorder.announce` makes them side by side, and each still waits for its delivery. That came with 944ce763.

**Cost.** The receiver gets several requests at once.

**Test.** `TestRecordingsThatEndTogetherAreAnnouncedSideBySide` in `packager/recording`.
