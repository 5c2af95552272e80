# A hand-over just after a cut goes on without its keyframe

State: partly fixed

Found by: `faults/edge-twice`

**How it shows.** An edge was cut from its viewers, sent some of them their first keyframe, and handed them over 0.55 s after the cut. The backup went on with the next frame.
Six witnesses had deltas without their chain on the wire, which the lab reports under P1. No decoder got one. They waited 2 s more for the next keyframe, which broke P4.

**Cause.** A planned hand-over assumes that the viewer has what was sent, or can have it repaired. An edge notices a cut only after 0.5 s, and a client asks for no packet before the first that it has seen.
These sessions were at a lower edge in the interim, where no feedback arrives at all, and were handed back as soon as their first frame had left.
Their first backup had probably passed them on: its wait for a turn counts from the end of the lease, which is long over when a paused edge is taken over.

**What is fixed.** Our own clients are not handed back in their first 4 s, in which they are asked to open a new session. Two runs since then had no such flaw. Stock clients can still meet it.

**Options, not built.** Count that wait from the takeover. Or have a hand-over begin at a keyframe unless the viewer has acknowledged one of this edge's frames.

**Test.** None. It showed in one of five runs of that scenario, on five successive builds.
