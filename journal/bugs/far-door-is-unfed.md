# A front door far from the tree never became ready

Ids: trace-2

State: fixed

Found by: a model tester (trace)

**How it showed.** A node of the role `door` was a round trip of 550 ms from every relay and origin. It stayed `unfed`, although zones may be 600 ms apart.

**Cause.** It gave each call for the edges' loads 500 ms.

**Fix.** A call has that long beyond the source's round trip, which counts as 600 ms for another zone until it is known. An answer also lasts longer by the time that it and the next take.

**Cost.** A door needs 1.1 s to pass over a silent source in another zone, where it took 0.5 s. A door at 600 ms notices a lost feed up to 1.2 s later.

**Test.** The schedule `zones-lone-door` in `internal/sim`.
