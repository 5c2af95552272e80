# With migration, a neighbour's death freezes viewers on a narrow path

Open, and only with `--migrate`. Add `migrate: true` to the fleet of `overload/kill-one`, whose paths are short of packets and do not state it.
In three runs, 20 to 28% of the surviving edge's viewers froze for over 1 s. Without migration at most 0.14% did, though the scenario failed on P4.

The first guess was the goodbyes: the backup ended about 560 sessions at once, whose offers then came without their stagger. It now leaves our clients to their own watchdog, paces the others' goodbyes, and paces takeovers.
One run after that, on a heavily loaded machine, still had 22%. The cause is not traced. Look next at how many migrations the edge admits before it has measured its path, since no handshake slows them down.

It has no expected-failure test yet.
