# What a share of the event costs on the machines that will run it

**The questions.**

1. What does one machine's share of `scale/event` cost on a rented guest of 8 cores, with two edges, a front door and the tunnel's work? And how many edges does a relay of 3 cores feed through that tunnel?
2. In `scale/breadth`, does the tunnel pass a failing edge's 5,000 viewers, of whom half cross it before the fault and all after?

**Why one machine cannot answer them.** The tunnel exists only between the guests. And 8 cores of the development machine are slower than a guest's whenever its other cores are busy: its `speed` was 21, against the guests' median of 28.
The answers set the number of machines for the runs of 400,000, each of which costs about as much as twenty of these.

**The fewest machines** are nine: two origins, two relays and five with edges and viewers. Once a relay has died, the other then feeds ten edges, which is what the busiest would in the large run.
