# A viewer is moved again before its slow side stream has resumed

State: partly fixed

Found by: the lab's `faults/slowest-failovers` with `--viewers 3000`

**How it shows.** An origin dies, and a second later the busiest edge is paused. Its viewers migrate, and their slides of one frame a second wait for a keyframe.
About 2 s later a few of them open a new session, and some open yet another at the moment when that connects. They break P4 and P5, with waits of up to 6.2 s.
Two runs of two showed it, with 5 violations of P5 each. Both were void, since the lab lagged by about 400 ms half a minute earlier, as an edge that was cut off was emptied.
Six earlier runs showed none. They were made before edges were judged against their peers and balanced.

**Cause.** It is not proven. The moves came from healthy edges, 10 to 40 a second. `moveOn` in `edge/standing.go` asks only that some line has video, and so can move a viewer whose other line still waits.
The move at the moment of connecting was not traced.

**Fix.** A viewer is now moved for balance only while all its pictures flow, and an edge moves nobody for 5 s after a session has migrated to it or its feed has stalled.
The move at the moment of connecting is probably an overlap that had to start over, because the stream had changed its sender. With 1,500 viewers the scenario has since passed once. Two runs with 3,000 were void for the lab's lag on a shared machine, and had waits of over 5 s. So this stays open until a valid run of that size has passed.

In the same runs, distant newcomers of the edge that was cut off took up to 3.3 s. Their second handshakes fell into the lab's lag, so that proves nothing.

**Test.** Only the scenario shows it.
