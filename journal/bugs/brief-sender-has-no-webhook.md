# A sender came and went unreported while an origin was silent

State: fixed

Found by: a fleet of real processes with a mock receiver

**How it showed.** A sender was on air for 4 s at an origin that was cut from the others. No event named it.

**Cause.** A round looked at the origin's own senders only once, and then waited 1.5 s for silent origins and as long for silent edges.

**Fix.** While a round is overdue, the origin goes on looking at its own senders twice a second. The other origins may miss such a sender, but [its event is sent anyway](unsent-webhooks-are-replaced.md).
Rounds that do not wait were considered. They would judge ends by reports of different ages.

**Test.** The schedule `webhooks-brief-senders`.
