# One link model, inline and as a proxy

**Problem.** 5,000 viewers take 3.7 million packets a second. A proxy in their way would cost more than the edges under
test, and `tc netem` needs root. Browsers and links between nodes, on the other hand, can only be reached by a proxy.

**Decision.** The link is a pure function from a packet's size and time to its fate. It holds no packets: a bounded
queue is one number, the time at which the line falls idle. Losses follow a two-state Gilbert chain. The audience calls
it inline, at 3.2 ns a packet on a fast lossy link and 6.4 ns on a rated one (`BenchmarkSend`, AMD EPYC guest).
The proxy wraps the same model in a timer; it passed 403 Mbit/s with 20 ms of delay and lost none of 126,000 packets.

**Wrong at first.** The proxy timed each packet when it read it. With the machine's load average near 60, the test of huge
keyframes overflowed its 30 ms queue by 587 packets. A proxy that is kept from running reads in bunches, and the model charges
those to the sender as bursts. It now uses the kernel's receive stamps. In three runs at a load near 35 the overflow was 0, 0
and 46, those all in the first keyframe, before the edge had measured the link.

**The HTTP front** removes TCP candidates, the client's candidates and `Link` headers, since each is a way around the link.
Loss and cuts apply to media only; requests are only delayed.
