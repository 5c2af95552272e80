# A new relay had nothing from before its fetch

Ids: cascade-4 of f187c207

State: fixed

Found by: a model tester of the tree

**How it showed.** With 17 streams live, both of an edge's relays were killed, and its viewer missed 20 to 23 frames.

**Cause.** The next relay did not carry the stream, and began it at the latest keyframe. The edge needed earlier chunks, and skipped.

**Fix.** A child tells a new relay its next chunk of each publication (`wire.Resume`), and that relay tells its own. The fetch begins there, or a little earlier.

**Cost.** One item for each stream in the first reports on a link, and a longer first fetch.

**What remains.** A relay's log cannot grow backwards. A child that comes after the fetch has begun, and is much further behind than the first, would still skip. No test shows that.

**Tests.** `TestRelaysThatDidNotCarryAStreamFetchWhatTheirNewChildMissed` in `sim/treesim`.
