# Full links between the machines collapse a large fleet

State: partly fixed

Found by: the lab, in [`scale/zone` and `scale/breadth`](../half-a-million.md#how-they-collapsed)

**How it showed.** Once the guests' tunnels were full, leases lapsed on edges that were well. Our clients took the silence for their edge's death and asked again, which kept the tunnels and the doors full. Neither fleet recovered before its run ended.

**Fixed.** [Late calls end no stock player's session](late-calls-end-sessions.md), and [a lost packet costs no lease](../nudges.md). Two later runs of `zone` did not collapse, but they also had guests of 6 cores in place of 4.

**What remains.** `breadth` [no longer collapses](../the-collapse-at-400000.md), but its links did not fill in those runs, so they show no recovery from that. An edge that waits for its lease is still silent, so all of its clients ask again at once. There is no expected failure for that.


**A small model does not collapse.** Four edges with doors carried 600 thin viewers, on unstated paths of 3,300 to 4,100 packets a second, and their calls were 0.4 to 0.9 s late for 4 s.
Each viewer then made five to eight offers. In 15 seeds of 16, all were watching again within 30 s, and in 13 of them within 15 s. So the large runs probably also needed their hand-overs onto the tunnels.
