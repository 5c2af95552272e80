# A loss on the uplink moves a stock player to another codec for good

Ids: decoders-2 of 202fe6f4
State: fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** A stream had H.264 and H.265, and its H.265 lost a group on the uplink. A stock Pion viewer was then sent H.264 from there on, and showed nothing more.

**Cause.** Another codec stood in for a stopped one, also for a viewer that is not known to follow such a change. The rule that keeps that viewer to one codec then kept it to the wrong one.

**Fix.** Such a viewer keeps its codec for as long as the sender offers it.

**Cost.** One that could have followed the change waits for its own codec's layers to come back.

**Test.** `TestAnotherCodecStandsInForOneThatStops`, which had required the change.
