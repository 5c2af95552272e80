# A viewer who had migrated to an earlier edge waited out its stagger without a picture

State: fixed

Found by: `faults/edge-twice`

**How it showed.** 3 of 4,701 starts took 3.4 s. Those viewers had migrated, and were still waiting for a keyframe when their new edge was cut from them. They asked again after 1.1 s, and their first two doors were the two failed edges, which cost another 0.9 s.

**Cause.** Our clients drop their stagger from a migration until the next video packet. They knew a migration by the change of their ICE path. But a client does not select an earlier edge again, so a session that is served in the interim kept the stagger.

**Fix.** The Go client and the player also take a change in the source of their packets for a migration.
That left 1 start of 4,679 late. Its offer had named the selected edge as the one to avoid, so the door seated it at the edge that was cut off. Offers now name the source.

**Test.** The schedule `migrate-to-an-interim-that-fails`, and a case in `web/test/liveness.test.js`.
In one trial each, the player saw the new source in Chromium, and did not in Firefox. There a second failure can still cost over 3 s, as [it can for other reasons](slow-moves.md).
