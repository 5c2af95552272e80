# A kickoff at an edge with a few viewers is refused for some seconds

Ids: K17

State: open

Found by: bug-collapse.md

**How it shows.** An edge has 1 to 20 viewers and a path with room for all. When 300 to 600 come within 2 to 4 s, two fifths to four fifths are told `full`, with the limit `rush`, before they get a seat.

**Cause.** The audience of an edge that has viewers may only double each second, beyond what its bursts have been seen to carry. That is the fix of [bug-collapse.md](bug-collapse.md).

**What an edge cannot tell apart.** The schedules `kickoff` and `flood-packets` look the same to it until feedback on the joiners has come, 0.6 to 1 s after the first. One needs all seated, and in the other that takes the earlier viewers' picture.
An edge that seats first and reacts on the first feedback is `cold-flood`, where 13 seeds of 30 still break a promise. Holding the offers would help only as far as P4's 3 s allow, which is one or two doublings. That was not built.

`--max-mbit` removes the bound. The lab's judge keeps its rule for `rush`.

**Test.** `TestKnownIssues/a-kickoff-is-refused` in `internal/sim` is expected to fail.
