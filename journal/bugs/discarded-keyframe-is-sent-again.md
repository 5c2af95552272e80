# A keyframe that a client has discarded is sent again

State: open

Found by: `faults/full-links`, once among 400 viewers

**How it showed.** The lab reported a repeat on a witness's wire, which breaks P2. Its decoder got no frame twice, and none of its sessions had migrated.

| Time | Event |
|---|---|
| 59.3 s | Its edge evens out, so it opens a second session |
| 60.0 s | The origin is killed |
| 60.35 s | The sender's first keyframe at the next origin, which the second session sends |
| 60.44 s | The client asks for a third session |
| 60.94 s | That begins with the same keyframe |

**Cause,** inferred from that record. The second session's video began in another publication than the first had played since the offer. The client cannot order those, so it discarded the keyframe and asked again with its last frames (`Viewer.startOver`).
The next edge rightly began at that keyframe, which the viewer had not played. But the lab judges a witness's wire before any filtering.

**Options, not built.** The client could name the discarded frame, and so freeze for another group. Or the judge could pass over a session of which the client played nothing, which weakens it.

**Test.** None yet. The simulation judges each session's wire by itself.
