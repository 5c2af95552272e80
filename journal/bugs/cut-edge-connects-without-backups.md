# A cut edge connects a viewer without backups

State: fixed

Found by: a model tester of the record of requests

The find is history-21 of f187c207. Stock viewers who asked 1.0 to 1.25 s after the cut connected, and got neither video nor an alert.

**Cause and fix.** A handshake was held only for the sake of backups, and the edge took all for down. It is now held, and then aborted, while an edge that has lately had a neighbour has no feed.

**Test.** Only the tester's script shows it.
