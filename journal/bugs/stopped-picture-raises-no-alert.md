# A picture that stopped beside its sound raised no alert

Ids: shift-5

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** A caster's camera stopped, and its microphone went on. `status` said `stalled`, but no alert was pending after 75 s, while that picture stood for every viewer.

**Cause.** Sound keeps a stream live at the edges, frozen viewers are counted by their main picture alone, and no metric carried the sender's state `stalled`.

**Fix.** Origins export `sender_stalled`. `SpillwayPictureStopped` pages when a live stream has had such a sender, and none on air, for 10 s.

**Cost.** A sender that turns its camera off on purpose pages too.

**Tests.** A case in `deploy/alerts_test.yml`. `TestTheAlertsNameOnlyMetricsThatNodesExport` in `node` holds the gauge.
