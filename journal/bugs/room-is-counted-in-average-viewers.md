# An edge counts its room in average viewers

State: open

Found by: a model tester of crowds (crowd-1, crowd-2, crowd-3)

**How it shows.** Each case had an edge with `--max-mbit 100`, and streams of very different bitrates.

- The stream of the 16 newest viewers rose from 1 to 6 Mbit/s. The edge also ended 65 to 111 sessions of its 300 older viewers of 64 kbit/s, and gave their room to the newest.
- A backup sent 70 Mbit/s to 12 viewers. It ended 36 to 40 of a dead edge's 150 sessions, which took 7 Mbit/s together.
- An edge with two viewers of 26 Mbit/s said `full` to viewers of 48 kbit/s.

**Cause.** `totals.room` in `internal/edge/overload` prices every viewer at the mean of those who are seated. Admission, takeovers and shedding all take their number from it.

**Fix.** None was tried, for lack of time. Keep room as load. Admit a viewer if its own lowest layers fit, and shed from the newest until their own demands cover the excess.

**Test.** `TestKnownIssues/thin-viewers-are-sent-away` and `TestKnownIssues/thin-viewers-are-refused` in `internal/sim` are expected to fail. The takeover has no test of its own.
