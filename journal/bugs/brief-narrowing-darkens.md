# A path that narrows for a second leaves a few viewers dark for over 3 s

Ids: none; N57 of f187c207

State: partly fixed

Found by: loosened-checks.md

**How it shows.** In the simulation's `narrows-briefly`, the only edge's path carries about a third of its load for 1 s. Its viewers are 200 ms away and lose 2.5%.
In 10 seeds of 12, one to five newcomers of 360 have neither a picture nor a reason in 3 s, which breaks P4. In 5, one or two viewers have a gap of over 3 s and no reason, which breaks P6.
The schedule had hidden both, by booking the narrowing as a fault. It was not tried on real processes.

**The trace,** of seed 4. The path widens at 11.2 s, and at 11.6 s the edge sends away 65 of 135 viewers. One viewer's picture stands from 10.4 s; it is seated again at 12.5 s and plays at 13.7 s.
A newcomer asks at 10.6 s, is seated at 11.6 s, cannot connect, and plays at 14.5 s on a second seat.

**Causes.** The newest seats that the edge shed were offers that had yet to connect. Nothing can tell those of their end, so their clients waited 1.6 s for a handshake.
Other newcomers lose their request or their handshake in the overflow itself, which drops two thirds of all packets for a second, and repeat them on timers of a second or so.

**Fix.** An offer that is shed loses its seat, and is ended once it has connected. Its client then asks again at once, and hears why.

**Open.** That took the seeds in which a newcomer is dark from 10 of 12 to 29 of 48, most with one or two viewers. Gaps are as they were, in 18 of 48; we did not trace their packets.

**Tests.** `TestAnOfferThatIsShedLosesItsSeatAndIsEndedOnceItConnects` in `edge`. `TestKnownIssues/a-brief-narrowing-darkens-a-few` is expected to fail.

**A later try.** [The bound on a path's queue](deep-queue-keeps-collapsing.md) changes nothing here: of 32 seeds, 23 have a long gap, where 24 had, and 16 have a dark newcomer, as before.
With a bound of 150 ms and quicker cuts, the dark newcomers fell to 11 seeds, but the gaps rose to 30. The edge sheds over half of its viewers about half a second after the path has widened, before any probe has tried it. It now [tries the old rate once](stalled-host-sheds-viewers.md) before it sheds, which helps only if the path has widened by then.
