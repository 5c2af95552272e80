# The collapse with 400,000 viewers

**Problem.** `scale/breadth` has 400,000 viewers on 80 edges. 46529776 left 0.5% of them clean, where 1483a7da had 96%. The causes that were traced are second backups on 24 edges, late calls that stopped healthy edges, busy edges that were emptied, withheld keyframes, and a crowd that asked again at the tree's doors.

## The question, written before the run

Does breadth still collapse once backups are spread, failed pacts rest, the term follows the risk, moves share one budget, and crowds back off? What is then left, by kind?

One machine holds 2% of that audience, and the collapse began only when real edges were short of processor time at 5,000 viewers each. So this needs 80 machines with an edge each, which is the smallest fleet on which it was seen.
The build runs once, with seed 1 and the scenario unchanged. `spillway-lab fit` leaves out machines that lose over 5%, and none is left out afterwards.
