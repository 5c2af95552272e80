# A hand-over just after a cut goes on without its keyframe

State: fixed

Found by: `faults/edge-twice`

**How it shows.** An edge was cut from its viewers, sent some of them their first keyframe, and handed them over 0.55 s after the cut. The backup went on with the next frame.
Six witnesses had deltas without their chain on the wire, which the lab reports under P1. No decoder got one. They waited 2 s more for the next keyframe, which broke P4.

**Cause.** A planned hand-over assumes that the viewer has what was sent, or can have it repaired. An edge notices a cut only after 0.5 s, and a client asks for no packet before the first that it has seen.
These sessions were at a lower edge in the interim, where no feedback arrives at all, and were handed back as soon as their first frame had left.
Their first backup had probably passed them on: its wait for a turn counts from the end of the lease, which is long over when a paused edge is taken over.

**First try.** Our own clients are not handed back in their first 4 s, in which they are asked to open a new session. That left stock clients, drains and edges that lose their feed.

**Fix.** A backup goes on with a delta frame only if the viewer is known to have got a keyframe from the last edge (`viewer.startInDoubt`). Otherwise it begins at a keyframe.
Transport-cc feedback on the keyframe's first packet is the usual evidence. Some clients send none, and an edge in the interim gets none. The edge then sends an ICE check behind the keyframe, and the hand-over waits up to 0.5 s for its answer.
That costs such a client's drain one round trip, in which its video plays on.

A planned hand-over also ignored that the edge had already found the viewer out of reach. It now goes on at a keyframe then, as an unplanned one did.

| Other option | Why not |
|---|---|
| Feedback alone | Every drain of a client without transport-cc, and every return from the interim, would wait for a keyframe |
| The backup resends the start as repairs | The delta frames would still come first |
| Hand over only what has been acknowledged to the last packet | The video would stop for a round trip, and the backup can repair a hole that the client sees |

**Tests.** `hand-over-after-a-lost-start` in `sim` failed 15 of its 20 seeds without the fix. `hand-over-without-feedback` shows that the check spares the keyframe.
`faults/edge-twice` passed its one run afterwards, with 2,000 viewers.
