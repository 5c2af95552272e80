# A sender that marks each slice went from one slice to several

Ids: K6

State: fixed

Found by: foreign-packets.md

**How it showed.** One truncated frame reached viewers.

**Cause.** A large keyframe of one slice was taken as proof that markers end pictures. But two histories look alike up to a marked first slice: the picture is whole, or more slices follow.

**Fix.** Waiting is safe in both. Only a picture of several slices, unmarked before its end, proves the markers. Until then a frame leaves when the next begins.
The rules on sizes are gone. A last picture must be shown some time, so it leaves after 60 ms of silence, or 250 ms for a keyframe.
A sender that stood still for that long, within the very frame at which it first had several slices, loses that group ([cut-frame.md](cut-frame.md)).

**Tries that failed.** A wait of a few milliseconds was considered and not built: it covers only slices that leave back to back.

**Cost.** A frame's time for all H.264 of one slice per picture, which includes the lab's senders. In `one-stream` at 60 frames a second with 10 viewers, added delay went from 6 to 22 ms
at the median, and from 11 to 28 ms at p99. A loss just after such a frame now costs that frame too. VP8, and H.264 of several slices, pay nothing.

**Test.** `TestASenderThatMarksEachSliceMayGoFromOneToSeveral` in `internal/origin`.

**Later.** The origin now [reads the slice at its marker](../proving-pictures-whole.md). The wait, and its cost, remain only for slices that cannot be read.
