# A drained edge kept a cut-off sender on air, and everyone was dark

Ids: ledger-7

State: fixed

Found by: a model tester (the fixes)

**How it showed.** The primary's origin was cut from every node but an edge that had been drained and left running. The standby never took over, and a sender without one never moved.

**Cause.** The drained edge went on telling the other origin that the stream was delivering, and counted as the first origin's child.

**Fix.** A drained edge says so in its reports, and tells nothing of any stream. Its parents count it as having said goodbye. The gaps were then 1.1 s with a standby and 1.7 s without, as with the edge stopped.

**Tried.** Leaving out only who is on air. The positions that the edge still passed on made the standby's keyframes look older than pictures that had been shown.

**Dropped on paper.** Closing the edge's links, as a drained origin does. Its front door goes on serving, and finds the last free seats by the loads that those links bring.

**Cost.** None known.

**Test.** `TestADrainedEdgeKeepsNoSenderOnAir`.
