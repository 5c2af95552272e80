# A VP8 frame that was never sent went unnoticed

Ids: field-15

State: fixed

Found by: a model tester (field)

**How it showed.** A sender dropped a frame before numbering its packets. 172 deltas went out without their chain in 9 s.

**Cause.** The VP8 recutter never read the picture id.

**Fix.** `vp8.Recutter` refuses a delta whose id has skipped. Ids that have never risen by one are ignored after three jumps.

**Cost.** The rest of the group, also where the missing frame was no reference.

**Test.** `TestVP8PictureIDsShowAFrameThatWasNeverSent` in `internal/origin`.
