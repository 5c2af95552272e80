# One seed of the simulation gave two different runs

Ids: none

State: fixed

Found by: running `surge-stated-bits`, seeds 50 and 56, more than once

**How it showed.** Of 24 runs of seed 50, 19 gave one output and 5 another. Bisection led to a commit in the origin that had nothing to do with it.

**Cause.** `egress` draws its first SSRC in a package `init`. The overlay gave a fixed sequence only to goroutines in the bubble, and all others drew from their thread's generator.
That was seeded alike in every run, but a thread draws one number whenever it starts another, and how many the main thread had started by then was a race.
So the SSRC had nine digits or ten. An SDP answer was six bytes longer, arrived 459 ns later on a narrow path, and seconds later the runs had parted. Any change to what was linked shifted the number too.

**A wrong guess.** We first blamed maps with pointers in their keys, which the bisected commit ranges over, and made their order independent of addresses. The same two outputs remained, 17 and 31 times in 48.
The change stays, because the test below shows that this source is real too. It cost 0.68 s against 0.61 s in one run of that seed.

**What found it.** One more edit to the runtime printed the virtual time, the count of random numbers and the goroutine's name in `execute`. Two such traces first differed in a time and not in a count,
which pointed to a packet's size. Printing what was written to TCP then showed the SSRC. Start there next time.

**Fix.** No value that a run can see now depends on the runtime's own activity.

| Source | Now |
|---|---|
| `math/rand`, `maphash` and maps' seeds, outside the bubble | One fixed sequence, which each package's `init` begins anew, and from which starting a thread draws nothing |
| `crypto/rand` before a test has replaced it | The same sequence |
| The hash of a pointer, also within a struct, an interface or a `netip.Addr` | That of a serial number, which is given at its first use as a key and dropped when the object is freed |

Drawing the SSRC lazily would have mended this one case, and none in a library. The real clock can still be read in an `init`; `mono.Restart` covers our only use.

**Test.** `TestThreadsAndAddressesCannotChangeARun` in `sim/virtual` makes the noise itself, by starting threads and allocating, so it does not depend on losing a race.
