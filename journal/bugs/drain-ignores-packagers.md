# `drain` does not warn of the last packager

State: fixed

Found by: a model tester of the pages (web-17)

**How it showed.** The fleet page said that everyone on the last packager moves to other nodes, and its HLS viewer lost the video. It then said that the node could be stopped, which would have ended the only recording.

**Cause.** The risks of a drain covered only origins and edges, and a report did not say what its node records.

**Fix.** A report has `records`. `drain` and the page warn of the last ready packager, and name each live broadcast that no other ready one records.

**Cost.** A packager of 0.7.0 does not say what it records, so an upgrade can get a needless warning.

**Test.** Three cases of `TestDrainRisks`.
