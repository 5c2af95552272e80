# The test of a connection's memory counted some of its own clients

Ids: none

State: fixed

Found by: repeated runs of `TestConnectionsTakeNoMoreThanTheyAreCharged` on a busy machine

**How it showed.** Its last case failed in 4 runs of 6. Each connection seemed to take 136 to 140 kB, and was charged 123.

**Cause.** The test measures the whole process, so its clients must be gone. It ended them with `CloseIdleConnections`, which passes over an HTTP/2 connection that is still winding up a request with a body.
Up to 30 of the 200 clients stayed, as the number of goroutines showed, and their buffers counted as the server's. The product's charge was right.

**Fix.** The test ends each client itself. That case now measures 110 to 115 kB. The test also runs on four cores, since with 32 the runtime's spare stacks raised another case from 0.9 of its charge to 1.05. Its limit and its visitors are the same.

**Cost.** None.

**Test.** None: it is a fault of the test.

**Review.** A model reviewer who did not write the change checked the test: its six cases, its visitors and its limit are the same, and the server's connections stay open. Four cores do ease it slightly on a large machine: with `GOMAXPROCS` at 32, it passed twice, but measured up to 2 kB more in five cases and 8 to 15 kB more in the other.
