# The event with 400,000 viewers

[The last table of the event](where-the-time-goes.md) is of a run that a bug marked from 76 s on, and the fleet's pacts, moves and keyframe requests have all changed since.

## The questions, written before the first run

1. Does `scale/event` pass with 400,000 viewers on 14ed9b3f?
2. Where does its time go: how long does each phase take on half, 90% and all of the machines, and what do they do meanwhile?
3. What do an edge and a door spend their time on when they know about 360 edges?

One machine holds 2% of that audience and has no slowest machine, and loads are old only beyond 128 edges. A pilot on seven machines checks the commands first.
The run has 256 machines, which is the most that their network joins well: 2 for origins, 50 of 2 cores for relays, and 204 of 8 cores. `spillway-lab fit` leaves out those that lose over 5%, and none is left out afterwards.
Each of the large ones gets two edges, a door and as many viewers as the pilot shows that it can carry. The build runs once, with seed 1 and the scenario unchanged. The nodes of four machines are profiled throughout.

## The pilot

The machines were of processor family 25. Three of 8 cores each had 2,200 viewers, which is what 400,000 would need. The run was void, since one lab lagged by 398 ms, and 62% were clean. Those machines peaked at 6.5 to 6.8 cores, of which the lab's viewers took more than the edges.
So **these machines cannot carry 400,000 validly.** The large run gets 1,860 viewers for each machine, which 0.7.0 once carried in a valid run. That is 379,000 if `fit` leaves none out.
