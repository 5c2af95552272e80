# A live copy's missing files spoiled the recording that it was copied into

State: fixed
Found by: a model tester, on real processes (restore-7, restore-15)

**How it showed.** `export` failed for good after a hole had been filled from a copy of another packager's live folder, and after a restore from a backup during which the encoder had reconnected.

**Cause.** Overlaps were settled before it was known which files exist, and an export checked the audio that it does not use. Only the last take's missing end was excused.

**Fix.** A file that is there wins over one that is not. An export checks only its own renditions. Every take's missing end becomes a hole. **Cost:** none.

**Tests.** `TestMissingFilesOfACopyDisplaceNoneThatAreThere` and `TestABackupThatLacksTheEndsOfTwoTakesCanBeAddedToAndExported`.
