# A burst of loss in the handshake

**Problem.** In `faults/sender-faults`, seed 253554708, one joiner gave up a healthy edge after a second. A viewer's losses follow from its seed, so they could be
drawn again: its first check passed, **the next 19 datagrams that it sent were lost,** and none was lost on the way down. A silent second held no more: 15 checks, and a hello
whose timer doubles. The doubling has a second cost. After a burst that ends at 0.5 s, the lost flight waits until 1.05 s.

| Option | Verdict |
|---|---|
| Wait longer | Not built. It slows leaving an edge that has died |
| More checks while the handshake waits | Tried before, and dropped. Each costs a busy edge an answer, and a test holds them to 16 a second |
| Flight timers that do not double | Not built. They would add four datagrams, and would do so for every handshake that waits in a rush |
| **A flight goes again with each check, once there is a sign that it was lost** | Chosen. It is a stored datagram, so it costs no computing |

For the client the sign is 400 ms without even an answer to a check. For the server it is a fourth check from a peer that has not answered its flight, which
serves browsers too. Before the first answer there is no flight, so the last of the early checks goes in 12 copies. No deadline has changed.

| Joins given up at a healthy edge | Before | After |
|---|---|---|
| In virtual time, at 1% loss in bursts of 4, with no TCP candidate: of 1,000,000 | 134 | 8 |
| On real processes, at 5% in bursts of 6: of 14,000, in three pairs of runs | 28, 26, 32 | 5, 4, 7 |
| First frame there, p99.9 | 1,557, 1,466, 1,655 ms | 1,123, 1,101, 1,270 ms |

Of the million, only the 2,644 whose links lost one of the first three datagrams, and eight or more of the first 30 each way, were played. The others were taken to connect.
In three runs of `bench/join-overload`, where one core is offered more joins than it can take, neither side sent a single copy.

**What remains.** A burst of about 30 datagrams still moves a joiner. The lab's bursts are counted in packets. A link that is out for a whole second
cannot be told from a dead edge, however much is sent.
