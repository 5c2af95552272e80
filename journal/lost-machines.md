# Migrations and credits between real machines

**The question.** Do migrations and join credits hold between real machines, when one loses power or is cut off, with real delay between zones?

**Why one machine cannot answer it.** There all nodes share one kernel, one clock and one scheduler. Leases are measured on two machines' monotonic clocks, and a stall of the
whole machine stops both sides alike. A killed process closes its connections, which a machine without power does not. This kernel also has no netem, so the lab's proxies
delay the links between nodes, but not a viewer's path to a backup in another zone.

**The smallest fleet that answers it** has ten machines of 2 to 4 cores in two zones, 60 ms apart by round trip. Each zone has an origin with a relay, two edges, a front door, and an audience.
Four edges are the fewest that leave a session two backups after one is lost. `scale/lost-machines` is the scenario. It states a capacity low enough that two crowds have to wait for credit.
