# A voter does not know its own host name

State: fixed

Found by: a model tester of the runbook (night-7)

**How it showed.** Three machines named each other in `--join`, and had Debian's line `127.0.1.1 NAME` in `/etc/hosts`. All were ready, and refused every token for good.

**Cause.** A node compared the loopback answer with its advertised address, so none took itself for a voter.

**Fix.** A voter's name that leads to loopback also leads to the node's advertised address. `localhost` does not, since every machine would take it for its own.

**Cost.** None.

**Test.** `TestAMachinesOwnNameLeadsToItsNodeThoughItsHostsFileSaysLoopback`.
