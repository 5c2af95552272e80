# A keyframe that a client has discarded is sent again

State: fixed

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

The simulation missed it twice over: it judged each session's wire by itself, and `takeover-drain` had come to migrate all its viewers. Without migration, 5 of that schedule's 30 seeds show it. The web player had the same rule.

**Fix,** in both clients.

1. An offer's `after=` covers every whole video frame that any session has brought, played or not.
2. Alone, that would cost a group at each takeover during a drain. So the client now gets the fact that it lacked. A session's first keyframe says up to which timestamp the
   publication that the offer named precedes it (`Cursor.Preceding`, the inverse of `playedUpTo`). A client that has played no further shows the keyframe, and saves the third join.
   It discards only a keyframe at which a third session could not have begun either.
3. Audio has no such mark. If video has come, an audio line waits 250 ms for the old one to reach the same publication before it makes the viewer start over.

| Other option | Why not |
|---|---|
| Step 1 alone | `takeover-drain` allows a freeze of 1 s, and its groups are 4 to 6 s |
| Step 2 only for a publication that the edge has carried, and audio always waits | Built first. Seed 13 of `split-drain-same-ticks` froze for 3.4 s: the wait let a keyframe come, which was then discarded |
| Leave at the keyframe's first packet | The judge would see no whole frame, but the edges would still send it twice |
| The edge closes a session whose keyframe would be discarded | It cannot know that, and the client could loop |
| The judge passes over a session that played nothing | It weakens the judge |

The mark is a CSRC, since a page can read nothing else. Odd ones are names and even ones a drain's cursor, so it is put half the clock away from the timestamps. It takes the
playout delay's room on that one keyframe, so the next frame states that.

Steps 2 and 3 were deleted by the fix for [sessions that overlap across a split](sessions-overlap-across-a-split.md). The edge no longer sends a keyframe that the client would discard.

**Tests.** The schedule `fallback-takeover-drain`, the `split-drain` schedules, `TestAnOfferDoesNotAskAgainForAKeyframeThatWasDiscarded`, and `web/test/cursor.test.js`.
