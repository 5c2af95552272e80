# A draining node took a sender and then closed it

Ids: leads-16 of f187c207

State: fixed

Found by: a model tester (leads)

**How it showed.** ffmpeg published at a node that was origin and edge, just as its drain began. The stream was off the air 14 s later.

**Cause.** The origin heard of the drain only once the edge was empty.

**Fix.** It refuses senders from the start of the drain, and closes its own afterwards as before.

**Cost.** None.

**Tests.** `TestADrainingNodeTakesNoSenderWhileItsViewersLeave`.
