# Doors shun an edge for seconds after viewers can reach it again

Ids: row 11 of the review of the checks of f187c207

State: fixed

Found by: seed 170 of `edge-fails`, once a refusal no longer excused a failover

**How it shows.** An edge is cut from its viewers for 4.5 s, and the other edge has no seats for some of them. They hear `unavailable` for 6 s after the cut has healed, and their video is back after 12 s. That breaks P5.

**Cause.** The edge calls itself doubted for 6 s after its last unconnected session has timed out. Meanwhile doors kept every viewer who had failed there from going back. But only a viewer can end the doubt, and there were no others.

**Fix.** A door shuns the edge only for 4 s after that viewer's last grant, which the ticket's age shows. The viewer thus hears a reason between two tries.

**Cost.** While the cut lasts, each such viewer makes a vain handshake about every 4 s.

**Test.** The schedule `only-room-was-out-of-reach`, of whose 20 seeds five failed. None of 60 does now.
