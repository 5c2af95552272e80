# An outage was taken for the end of a picture

Ids: frames-4

State: fixed

Found by: a model tester (the fixes to senders' frames)

**How it showed.** A sender that marks each slice went from a slate of one slice to pictures of five, and the uplink failed for 130 ms after the first of those. Viewers got that slice as a frame.

**Cause.** An untested marker was believed after 60 ms of silence ([one-slice-proves-nothing.md](one-slice-proves-nothing.md)), and an outage is silence.

**Fix.** An encoder that cuts slices to fit a packet begins a second only when the first is full, so that first is about as large as any picture before it. In a steady stream such a slice is believed only when a later packet
has come in order. That holds for an outage of any length. Where frames are over 250 ms apart it waits 250 ms, as in the last release.

An encoder may change its number of slices for another reason. So any picture that ends in silence has its last slice read ([cut-frame.md](cut-frame.md)), and is dropped if that stops short.

**Tries that failed.** Asking the sender for the next packet was considered and not built: an outage loses the answer too.

**Cost.** If a one-slice stream stops at a picture of at most 1,500 bytes that is among the largest of its group, that picture is shown only when the sender goes on.

**Test.** `TestAnOutageIsNotTakenForTheEndOfAPictureThatMayHaveMoreSlices` and `TestAnOutageIsNotTakenForTheEndOfAPictureWhoseFirstSliceIsSmall` in `internal/origin`.
