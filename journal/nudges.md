# A late renewal is nudged

**The problem.** [Two large runs collapsed](half-a-million.md) once the guests' links were full. Edges that were well stopped sending, because their leases had lapsed.
An edge renews up to 64 pacts ten times a second, over TCP, with one small message under way on each connection. TCP learns of such a message's loss only by its timer, after 200 ms or more, and an owner claims a pact after 250.
So nearly every lost packet put a pact before the arbiters, which takes more packets.

| Option | Verdict |
|---|---|
| Renew over UDP, twice | It needs its own sealing and a second protocol beside the first. Not built |
| `TCP_RTO_MIN_US` | One line, but only from Linux 6.15. Not built |
| Send the next call although the last is unanswered | The repair comes only with the next renewal, and every role assumes one call at a time. Not built |
| **An empty message after the usual time and 25 ms, which the other end echoes** | Either end then sees a hole, and TCP repairs that in a round trip. It works with any kernel, and costs nothing while calls are prompt |

**Measured** with real processes in a network namespace, where nftables dropped a share of all TCP packets from about 10 s on. The lab ran for 40 s, with six edges of two shards and 400 viewers.
Each figure is one run, on a busy machine. The round trip was loopback's, so the arbiters answered at once, and a real fleet loses more at each lapse.

| TCP packets lost | Time frozen, before | With nudges | Needless moves, before | With nudges |
|---|---|---|---|---|
| 2% | 0.07% | 0.07% | 0 | 0 |
| 5% | 0.12% | 0.00% | 0 | 0 |
| 8% | 0.29% | 0.08% | 0 | 0 |
| 15% | 2.41% | 0.32% | 65 | 0 |

**A wrong guess.** We expected 2% to freeze viewers. With near arbiters the owner wins its claim before its term ends. The large runs' tunnels lost only about 1%, so their queues' delay was probably the larger cause, and nudges do nothing for that.
A paused edge that woke echoed four nudges on every stream at once, and overflowed a short queue in 2 of 12 seeds of `paused-edge-wakes`. A nudge that is read just after a reply or an echo now gets none.
The simulation's TCP has no such repair, so its schedules see only the nudges' cost.
