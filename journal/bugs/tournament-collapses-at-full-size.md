# The tournament collapses at full size on 32 cores

State: open

Found by: the scenario `tournament`, in one run

**How it shows.** With 2,000 streams and about 14,000 viewers on loopback, all four relays and several origins logged that their links were full. Most cut their seats to one or two. Six seconds later edges fell back on the origins, the machine saturated, and no viewer had video again.

**Cause.** It was not traced. The machine was 80% busy and the relays 75%, so children probably read late, which a parent takes for loss and a queue. [The journal](../tournament.md) lists the costs that could be cut.

**Test.** Only the scenario shows it.
