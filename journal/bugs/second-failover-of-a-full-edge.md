# Some viewers wait over 5 s when the edge that took them over fails too

State: open

Found by: the lab, in [both pilots of `scale/event`](../the-event-at-400000.md)

**How it shows.** A machine has two edges and 2,200 viewers. One edge is killed and comes back, and 40 s later the other, which then has about 1,950 viewers, is paused for good. P5 broke 37 times with 14ed9b3f and 34 times with da86bdf6, with waits of up to 6.7 s for one stream.
About 200 viewers of the first run also froze for over 1 s in every group afterwards.

**Cause.** It was not traced. The sessions go back to an edge that they have left, so [that edge may get no feedback](interim-edge-gets-no-feedback.md). But some of these viewers were our own clients.

**Test.** There is none. `scale/event --viewers 6600` shows it on three machines with two edges each.
