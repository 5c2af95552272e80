# A distant viewer who failed over got a provisional seat beside sure ones

Ids: none

State: partly fixed

Found by: seed 4 of the simulation's `zones-one-is-lost`

**How it showed.** A zone was lost together with the sender's origin. Two of its viewers were back only after 6.5 and 6.7 s, which breaks P5. About one seed in 60 failed.

**Cause.** An edge's last seats were reserved for viewers a round trip of 300 ms away. Their handshakes had not begun after 0.5 s, so the edge took them for no-shows, and granted more offers provisionally.
Those viewers connected, found no seat, and had to begin again, although other edges had room all along.

**Fix.** A viewer who is failing over gets no provisional grant in place of a reserved seat while another edge is known to have room.

**Cost.** Its door makes one more call.

**Open.** The slower viewer of that seed then took 5.2 s. Its first live door asked the near edges 0.1 s before the stream was back there, and so went on to another zone, where the seats were reserved.
That is the cost of distance which [a-lost-zone-is-not-covered.md](a-lost-zone-is-not-covered.md) also has. Having the door ask the near edges again was not tried, for lack of time.

**Test.** `TestAMoverGetsAProvisionalGrantOnlyIfNoOtherEdgeHasRoom`. `TestKnownIssues/a-join-across-600-ms-is-too-slow` is expected to fail on the same limit. No test has this seed's own order of events.
