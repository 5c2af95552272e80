# `export` passes a damaged initialisation section

Ids: close-2, of 7ea1b3e9
State: fixed
Found by: a model tester of fixes

**How it showed.** One changed bit in the Opus section's count of channels gave an export of which ffmpeg decoded nothing, and no error.

**Cause.** Only segments were checked.

**Fix.** `export` compares each section with the hash in its name, which 0.7.0 wrote too. That costs one more small read for each.

**Test.** `TestAnExportNamesADamagedInitialisationSection`.
