# An origin with 1,000 senders is called unreachable

State: fixed

Found by: a model tester of crowds (crowd-4)

**How it showed.** One origin had 1,000 senders with warnings. The other nodes listed it as `unreachable` with no senders, and its drain got 503.

**Cause.** Its report was over 1 MB, which was the limit on every call.

**Fix.** The limit is 64 MB, or over 30,000 such senders. It protects against nobody, since a caller must have the fleet's secret. That mends every call whose size follows the number of streams or nodes, where pages would have mended one.

**Cost.** A view of such a fleet moves over 1 MB from that origin, which must arrive within 1.5 s, or 3 s from another zone. Nodes of 0.7.0 keep their limit.

**Test.** `TestAReplyHoldsTheReportOfTenThousandSenders`.
