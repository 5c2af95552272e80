# One seed of the simulation could run in two ways

State: fixed

Found by: `TestASeedGivesTheSameRunEveryTime`

**How it showed.** Seed 3 of `medley` gave one output in 256 of 320 runs, and another in 64. They differed by one offer. The same seed was steady in 46529776, whose simulation has the same flaw.

**Cause.** A `select` starts its timers in the order of their channels' addresses. That order shapes the heap of timers, which decides among timers that fall due together. Addresses differ between runs. A trace of every goroutine's turn showed two runs parting at a tie of timers at exactly 10 s. The first guess, a new `sync.Map`, was wrong.

**Fix.** In the simulation's runtime, channels are ordered by age. Seed 3 then gave one output in 320 of 320 runs. Any seed with such a tie may now run differently from before. The product is unchanged.

**Test.** `TestThreadsAndAddressesCannotChangeARun` in `sim/virtual` now lets two timers tie in a `select`. It failed without the fix.
