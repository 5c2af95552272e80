# With migration, a neighbour's death freezes viewers on a narrow path

State: open

Open, and only with `--migrate`. Add `migrate: true` to the fleet of `overload/kill-one`, whose paths are short of packets and do not state it.
In three runs, 20 to 28% of the surviving edge's viewers froze for over 1 s. Without migration at most 0.14% did, though the scenario failed on P4.

The first guess was the goodbyes: the backup ended about 560 sessions at once, whose offers then came without their stagger. It now leaves our clients to their own watchdog, paces the others' goodbyes, and paces takeovers.
That helped, though other changes came between the two sets of runs. Three alternating runs afterwards:

| | Off | On |
|---|---|---|
| The survivor's own viewers who froze | 0.4%; 0.1%; 0.1% | 7.2%; 0%; 0.6% |
| Moves from an edge that no fault had struck, where 7 are allowed | 0; 0; 0 | 263; 100; 116 |
| Gap p99, ms | 5,852; 5,497; 5,531 | 4,824; 4,582; 4,729 |
| Passed | 2 of 3 | 0 of 3 |

One more run, on a heavily loaded machine, had 22% frozen. The rest is not traced. Look next at how many migrations the edge admits before it has measured its path, since no handshake slows them down, and whether it then sheds them.

It has no expected-failure test yet.
