# A request that the primary's path holds arrives beside the standby's

Ids: ledger-3 (the second of that name)

State: fixed

Found by: a model tester (a record of requests)

**How it shows.** One encoder has a primary and a standby connection, and makes keyframes when asked. The primary's path holds packets both ways for 3.3 s, and then delivers them.
In 6 stalls of 72, the request that the primary's origin had just sent arrived 0.2 to 0.3 s after the standby's, which breaks P3. A path that drops packets does not cause it.

**Cause.** An origin waits for a receipt of its own last request. Another origin goes by time alone, and asks about 3 s after the primary fell silent.

## Why no fix seemed possible

Until it delivers, a path that holds a request looks like one that has lost it for good. If the standby's origin asks at any time, a hold that ends just then brings the two together; a longer wait only moves the span of holds that do it.
If it waits for the receipt, it never asks after a true death that followed a request, and the picture stays dark, which breaks P6. A request that has left cannot be recalled.
We keep the takeover: the cost is one keyframe too many. Only the sender sees both requests.

**Test.** `TestARequestThatThePrimarysPathHoldsIsAWindowFromTheStandbys` in `treesim` was expected to fail.

## With permits

[Permits](../permits.md) make the standby's origin wait for the receipt. That is not for ever, since a session ends after 30 s without consent. The test passes with holds of up to 29 s.
