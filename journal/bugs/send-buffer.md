# Some peers fill the send buffer that all share

Ids: doors-11, K8; N62 of f187c207

State: partly fixed

Found by: a model tester (doors), and lab-on-machines.md

**How it showed.** 100 players on the edge's own subnet lost their network together. Ten other viewers stood for 8 to 11 s and lost their sessions.

**Cause.** The kernel holds up to 208 kB for each host whose link address it is looking for, and charges that to the shard's one socket. With the buffer full, each train waited 5 ms and was dropped, whoever it was for.

**Fix.** `udp/neighbours_linux.go`. Once a quarter of the buffer is taken, the socket reads the kernel's neighbour table, at most every 20 ms, and drops trains for hosts that have not answered. The script's longest gap is now 77 ms.

Ending silent sessions sooner would not do: a lookup can begin 3 s after a host has gone, and a healthy plain player may say nothing for 5 s. `MSG_CONFIRM` would hide a gateway that has changed.

**Cost.** One `getsockopt` for each flush.

**Holes on a witness's wire.** A train that the socket drops is a hole, and its repair comes out of order. So a full buffer explains those flaws where an edge sent into a full tunnel, and a test now shows that mechanism.
It does not show that the large runs had no other cause, and the one reordering in the `tree` rehearsal is untraced.

**Open.** Peers behind a slow interface with a queue of several megabytes still fill the buffer. The kernel does not say which route holds it. A queue that is shorter than the buffer avoids that. No fix was tried.

**Tests.** `TestHostsThatHaveLeftTheLocalNetworkTakeNothingFromOthers`. `TestPeersBehindAFullInterfaceTakeNothingFromOthers` is expected to fail.
