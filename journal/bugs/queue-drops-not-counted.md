# Drops in an interface's queue were not counted

Ids: none

State: fixed

Found by: reading Linux's `udp_send_skb`

**How it showed.** A queue of 20 kB at 1 Mbit/s dropped 30 of an edge's sends, and `udp_send_drops_total` stayed at 0. So `SpillwaySocketDrops` did not fire.

**Cause.** Without `IP_RECVERR`, Linux reports a send that the queue dropped as a success.

**Options.** Only the last was built. The others were ruled out from what we know of the kernel.

| Option | For | Against |
|---|---|---|
| `IP_RECVERR` | Counts by socket | An ICMP error from one viewer then fails the socket's next call, which is for another, and takes room in the receive buffer. `fq_codel` drops from the head of a queue, which no send reports |
| `UdpSndbufErrors` in `/proc/net/snmp` | No new library | Also blind to `fq_codel`, the default of most distributions |
| The queues' own counters, by netlink | Sees every kind of queue, and adds nothing to the send path | Counts every program's packets, and a segmented send may count as one |

**Fix.** `udp_send_drops_total{port="interface"}` is the sum of the root queues' drops since the node started, read when it is scraped. The alert now takes each series by itself, since this one has no receiving side.

**Test.** `TestDropsInAnInterfacesQueueAreCounted` in `hostcheck`.
