# `drain` does not warn that the other edges lack packets

State: fixed

Found by: a model tester of the operator's tools (state-23)

**How it showed.** An edge with 40 viewers was drained beside one with `--max-packets 2000`. There was no warning, `status` said that one death was survived, and 27 viewers lost their video.

**Cause.** A node worked out its room for the report apart from the code that admits viewers, and from `--max-mbit` alone.

**Fix.** The overload controller states the path by which it admits movers, in bits and packets. That has both stated limits, the feed, and any limit that it has measured. The report gives it beside what the viewers' lowest layers and their feedback take.

**Cost.** None. An edge with few viewers still knows nothing of its processor, nor of a path that is neither stated nor measured, so its seats count.

**Test.** `TestADrainWarnsOfAnotherEdgesLimitOnPackets`, and a case of `TestDrainRisks`.
