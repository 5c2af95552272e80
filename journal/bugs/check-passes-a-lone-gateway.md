# The check passed a stream that had only one gateway

State: fixed

Found by: a model, as [a newcomer](../newcomer-0.8.md)

**How it showed.** `spillway check` said "The fleet passes", although the loss of the gateway's machine would have ended the event.

**Cause.** A gateway publishes at two origins, and its second session counted as a standby.

**Fix.** A stream fails if all its senders come from one gateway.

**Test.** `TestEachFaultIsFoundWithItsRemedy` in `internal/ops/check`.
