# The steps of an upgrade left viewers dark

Ids: desk-1, desk-6

State: fixed

Found by: a model tester (operator's tools)

| How it showed | Cause | The manual now says |
|---|---|---|
| After a move to a new fleet, everyone who was watching stayed at an old edge, with no picture | Media does not pass the balancer, and an edge keeps its viewers while it hears an origin. The steps ended before the old fleet did | Stop the old origins right after the balancer has moved |
| A rolling restart took a stream and its standby off the air for 27 s | `/readyz` is 200 while ffmpeg still sends to its dead session | Wait until `status` lists the senders again, and run `drain` first, which warns |

Both were faults of the procedure, and the programs did as documented.

**Test.** None in the project, since only text changed. The script of desk-1 follows the new steps and passes. That of desk-6 holds the old steps, and still shows what they do.
