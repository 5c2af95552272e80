# An export lists holes that it does not have, and begins one too late

State: fixed
Found by: a model tester, on real processes

**How it showed.**

- A packager was killed for 12 s, and a second packager's whole recording was then copied into its folder. The export had every frame, and said that 12 s were missing. It also listed 6 s as missing from the folder, and raised the alert.
- After ffmpeg had hung, an export with Opus said that 1.96 s were missing, and after a kill of ffmpeg "0s". It lacked nothing.
- A live folder was replaced by its backup. The hole was listed a second time, as frames that "did not reach the packager".
- Found by reading: if a stream ended while its killed packager was away, the hole began at the end of the rendition that had got furthest. The audio's open segment, up to 2 s before that, was reported nowhere.

**Cause.** A stored hole was never compared with the segments, except for missing files, and did not name its rendition. The packager's own AAC gave way to the other's, which overlapped it, and then counted as vanished.

**Fix.** A hole names its rendition, and is listed only where that still lacks frames. One of a whole stream is compared with the takes. A segment that has given way is no loss. The open segments of a killed run are holes of their own.

**Tests.** `TestAHoleCountsOnlyWhereAnotherPackagersRecordingDoesNotFillIt`, `TestSegmentsThatGiveWayToAnotherPackagersAreNotLost`, `TestAFolderThatIsReplacedByItsBackupHasOneHoleWithOneCause`, `TestAnExportWithOpusListsNoHoleOfTheAAC` and `TestAHoleBeginsWhereTheFirstRenditionLostItsOpenSegment`. `TestADroppedSegmentIsAHoleThoughTheNextComesAfterAPause` guards against hiding a true hole.
