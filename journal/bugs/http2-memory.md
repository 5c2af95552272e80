# Idle HTTP/2 connections took four times the bound on memory

Ids: tools-8

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** 3,900 connections that had loaded the watch page and sent an offer held 420 MB, where the manual says 96.

**Cause.** Every connection was charged 24 kB. A profile showed 110 kB: TLS's read buffer (26), HTTP/2's frame buffers (16 and 14), its header tables (15) and two stacks (20). None of them shrinks.

**Fix.** `intake/footprint.go` charges by the most that a connection has read and written at once, and by the requests that it has served. As fewer connections now fit, one whose offer awaits its answer is never dropped.

**Not taken.** `net/http` has no setting that frees those buffers. Without HTTP/2, a browser would open six connections for the page's modules.

**Cost.** About 800 connections fit that have loaded the page. A page whose connection is dropped opens another at its next look, which takes 40 kB.
Beyond about 2,300 pages at one door, where it was 4,000, each look costs a TLS handshake.

**Tests.** `TestConnectionsTakeNoMoreThanTheyAreCharged` measures the heap and the stacks; `TestAConnectionWhoseOfferAwaitsItsAnswerOutlastsIdleOnes`.
