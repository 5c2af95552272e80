# The lab woke a slowed node that it had just paused

State: fixed

Found by: the lab, at [500,000 viewers](../half-a-million.md)

**How it showed.** Two of a lost zone's 80 edges went on using the processor, and were judged as dead.

**Cause.** The fault `slow` stops a process for 3 ms at a time, and then wakes it. A `pause` that began in one of those stops was undone by that.

**Fix.** `slow` wakes no node that is paused. There is no test; the next large run had such overlaps again.
