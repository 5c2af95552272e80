# Memory, not instructions

**Problem.** With [vector sealing](vector-sealing.md) in place, the profile of an edge was flat, and its peaks were on plain loads: the first touch of a
viewer's cursor, its link, its keys. A viewer has about 6 kB that each tick or report uses, and between two of its ticks a thousand others and the
kernel's own buffers push all of that out of the core. Opening one report of 90 bytes took 3.4 µs, nearly all in a chain of ten pointers inside Pion.

## Measuring

One build costs from 470 to 900 µs a viewer-second on these guests, by the minute, with what the other thread of the core is doing. So each change was run
beside the build before it, as two edges on the same core with 400 or 450 viewers of the mix each. Pairs then agree within 1%.

## Each change by itself

| Change | µs a viewer-second: without, with | Kept |
|---|---|---|
| Fetch a viewer's state at the start of its tick and its reports, so that the misses overlap | 987, 915 (−7%) | Yes |
| The heap on huge pages | 863, 825 (−4%) | Yes |
| Nap in the kernel and not in Go's scheduler, with the tick capped at 54 ms | 943, 935 (−1%) | Yes |
| Leave two of a roomy link's three reports unopened | Not run as a pair. Opening and reading reports fell from 11% of the profile to about 6% | Yes |
| Fetch the *next* viewer's state during this one's tick, from a list of its regions (`0c819bd`) | Nine pairs, from +1% to −2%; median 0 | No |
| The feed's goroutine naps for 4 ms and does not wake for each packet | 856, 850 | No: it adds delay |
| Flush at 100 kB, not 192 | 815, 815 | No |
| Sessions no longer know their place in the timer heap, so a swap touches none | 697, 702 and 765, 781: within the noise | Yes: it is less code |
| Look up and fetch the sessions of a whole batch of datagrams before handling any (`0600fdd`) | 833, 832 and 787, 778. Reading was 11.9% of the profile, and 11.8% | No |
| On a busy edge, open one report in five | Opening fell from 2.9% of the profile to 2.1% | Yes |

**Wrong guess.** The profile showed 4.8% in the three waits that are left at a tick's start, and fetching a viewer ahead should have hidden them. It hid nothing.
We did not find out why; the guest has no hardware counters. A viewer is sealed out of the second cache while the kernel clears and fills 50 kB, so the
memory system may simply be busy either way.

## Huge pages

Go has no way to ask for them, and most hosts give them only on request. Walking `/proc/self/maps` every few seconds works, and so does this, which we kept:
allocate the heap that a full edge will need without touching it, mark that, and free it. The runtime uses the same addresses again.

## Fewer reports

A browser reports 17 times a second whatever we do, unless packets lack transport numbers.

| Option | Verdict |
|---|---|
| Number the packets of every fourth tick only | Not built. A browser then sends its own estimate about five times a second, so 17 would become 10, and the lab's viewers would flatter us by not doing so |
| Open reports with `crypto/cipher` and our own framing | Not built. It would save about as much as skipping does, but what strangers send is to be opened by a kept library |
| **Drop them unopened for 150 ms after each one read, while the link has room to spare** | Chosen. A report's first header is in the clear, and its length shows whether it is alone |

A skipped report must count as a sign of life. Otherwise, when a sender stops, two viewers in three would seem not to have answered its last packet, and the edge would take
itself for cut off. At first any NACK ended the skipping, and at 0.2% loss that left under half of the reports unread. Now it takes a NACK for more than one packet.
