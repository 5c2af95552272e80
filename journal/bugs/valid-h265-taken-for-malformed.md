# Valid H.265 is taken for malformed

Ids: reports-3, reports-4 and S7 of 46529776
State: fixed
Found by: a model tester, who tried the triggers of bugs that have been reported of other software

**How it showed.** No picture passed of a feed with Dolby Vision's metadata, or whose SPS stated a sub-layer's level. The gateway blamed missing keyframes.

**Cause.** A unit of an unspecified type counted as damage. So did an SPS that mediacommon cannot read.

**Fix.** Such units are dropped, as a decoder would. One reader of our own takes the SPS for gateways, origins and packagers. The library that writes MP4 gets a plain SPS of the same length, and the real one is then put in its place.

**Cost.** Dolby Vision's metadata does not reach viewers. Nodes of 0.8.0 still refuse such an SPS, so gateways are upgraded last.

**Tests.** `TestAHarmlessRewriteChangesNoPicture`, `TestTheEndOfAnSPSIsReadWhateverComesBefore` and `TestAnyValidSPSOfH265IsStoredAndReadBack`.
