# Interlaced HEVC is shown at half its height

Ids: reports-5 of 46529776
State: fixed
Found by: a model tester, who tried the triggers of bugs that have been reported of other software

**How it showed.** A feed of 640x360 was shown and recorded as 640x180.

**Cause.** HEVC codes each field as a picture, and ffmpeg's decoder leaves them apart.

**Fix.** The conversion weaves them before it deinterlaces. The first picture's timing message says which field that is.

**Cost.** None.

**Test.** `TestIngestWeavesTheFieldsOfHEVC`.
