# Voters that were restarted in a row granted no permit

State: fixed

Found by: the simulation of an upgrade

**How it showed.** Each voter was drained and restarted as soon as the one before it was ready. In 9 of 60 seeds, viewers of an encoder that makes keyframes only when asked then broke P5 or P6.

**Cause.** A restarted voter takes about a second to copy the records of the others, and its node is ready sooner. If the next voter stops meanwhile, too few are left to copy from, and the restarted ones wait 33 s.

**Fix.** A draining voter calls the roll, and goes on voting for up to 4 s while another is catching up. Readiness was left alone: it would keep a node that can carry media out of service for 33 s whenever a voter is dead.

**Test.** The schedule `upgrade-voters`, in which none of those 60 seeds fails now.
