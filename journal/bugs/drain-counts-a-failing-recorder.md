# `drain` counted on a recorder that could write nothing

State: fixed

Found by: a model tester of the doors' answers and the operator's tools (true-4)

**How it showed.** Two packagers had `--record`, and one's disk was full or read-only. `drain` of the other gave no warning, although `status` showed the failure.

**Cause.** A report's `records` is the node's configuration, and `recordingRisks` read nothing else.

**Fix.** A report also has `recording_fails`, and a packager that sets it does not count as a second recorder.

**Cost.** A fault in one recording discounts all of that packager's, so a warning can be needless.

**Test.** The case "the other recorder fails" of `TestDrainRisks`.
