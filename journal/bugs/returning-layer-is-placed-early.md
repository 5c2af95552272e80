# A layer that paused while a queue drained came back too early

Ids: feed-2

State: fixed

Found by: a model tester (feeds and recordings)

**How it showed.** An uplink had a queue of 1.5 s for 16 s. The encoder stopped its top layer, and sent it again once the queue had drained. That layer then ran 1.5 s ahead of the rest, and an export lacked 45 pictures.

**Cause.** A track's arrivals were compared with its own quickest, which was from before its pause. The gain passed for a jump of its clock.

**Fix.** A frame may be early by what the other tracks have gained since the last one of its own.
The new test then showed the same mistake without sender reports: a paused layer was aligned anew by its old arrivals, and came back 1.9 s late in the timeline. Arrival now moves a track only while both it and the lead are sending.

**Cost.** A real jump of a clock during such a pause is left to the reports, unless it exceeds the gain by 1 s.

**Test.** `TestATrackThatPausesWhileAQueueDrainsReturnsInItsPlace` in `origin/timeline`.
