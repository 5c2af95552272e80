# `drain` counted on a standby that could give no picture

Ids: desk-3

State: fixed

Found by: a model tester (operator's tools)

**How it showed.** The backup had intra refresh, keyframes minutes apart, or sound alone. `drain` of the primary's origin gave no warning, and the stream stayed dark.

**Cause.** It asked only whether the other sender stood by and was heard.

**Fix.** A sender's report says `slow_to_start` if it has the warning `no-keyframes` or `ignores-requests`. `drain` warns of such a standby, and of one without layers behind a sender that has some. The gauge of standbys leaves the slow ones out.

**Cost.** None.

**Tests.** `TestDrainRisks` in `ops/status`; `TestOnlyAStandbyThatCanTakeOverInTimeIsCounted` in `node`.
