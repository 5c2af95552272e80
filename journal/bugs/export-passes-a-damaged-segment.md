# An export passes a damaged segment

Ids: shelf-14, of 7c3d1276
State: fixed
Found by: a model tester of the operator's tools

**How it showed.** After 4 kB of a segment had been zeroed, `export` succeeded, and its file had damaged pictures.

**Cause.** Only a segment's size and boxes were checked.

**Fix.** Each new entry has a CRC-32, which `export` checks. Entries of 0.7.0 have none, and a replay serves files unchecked. An entry that is made from its file after a restore has the checksum of what the file then held.

**Cost.** Each entry is 17 bytes longer.

**Test.** `TestAnExportNamesASegmentWhoseFramesAreDamaged`.
