# Calibrating an edge's path

**Problem.** An edge protects its viewers only on a path whose capacity is truly stated, and an overstated one is worse than none. Operators seldom know the figures. Clouds publish no limit on packets,
allow less to the internet than inside, and let a machine burst far above its baseline for minutes.

## The search

Only the last option was built. The others were ruled out by reasoning.

| Option | Against |
|---|---|
| Bisect on loss | Every probe below the limit refills a token bucket, so the next one above it passes |
| Send flat out, and take what arrives | It may offer a hundred times what a shared uplink carries, and never shows that the rate passes cleanly |
| Run inside the node, through the tree's links | It would measure the private network, and put a traffic generator in the process that has the viewers |
| Tell operators to run iperf3 | It knows nothing of viewers or of the cluster secret, and leaves the search to the operator |
| **Double until no more arrives, offer 1.25 times what arrives for the hold, then confirm 0.97 times** | The hold must outlast the bucket |

The hold follows what arrives both down and up. So it tracks a bucket as that empties, and recovers from a ramp that a stall ended early. No test can tell a bucket that is not yet empty from a wider path,
so the result says how long it was held. The default of 2 minutes sends about 23 GB for each Gbit/s. An hour, which EC2's bursts can need, is too costly for a default.

Packets are numbered, and a receiver reports its highest number, its count and its own clock. Loss and rate are then exact whatever the round trip, and a lost report loses nothing.
The search for packets stops at four times the large datagrams that the path carries, since `--max-mbit` keeps an edge below that.

In 2,000 seeds of a model (20 Mbit/s to 50 Gbit/s, buckets for bits and packets, up to 2% random loss, late reports, one stall), no result is above the truth or below 83% of it.
At first 9 seeds failed: a stall of one second during the confirmation invented a limit on packets. The worst of its five samples is now left out.

## Between network namespaces

Sender, router and receivers each had a namespace, and shared three cores of a busy machine. Each row is one run. No real card or cloud has been measured.

| The limit | `--hold` | Printed |
|---|---|---|
| `tbf`, 100 Mbit/s | 10 s | `--max-mbit 96` |
| 5 Gbit/s | 8 s | `--max-mbit 4850` |
| 5 Mbit/s behind a queue of 1 s | 10 s | `--max-mbit 4` |
| 300 Mbit/s on the sender's own interface, two receivers | 10 s | `--max-mbit 289` |
| 50 Mbit/s, with a bucket of 400 MB that passes at 200 | 40 s | `--max-mbit 48`, and that there was a burst |
| The same | 5 s | `--max-mbit 194`: the hold was too short |
| 60 Mbit/s and 10,000 packets a second, by `tbf`'s `mpu` | 10 s | `--max-mbit 57 --max-packets 9630` |
| 8,000 packets a second both ways together, by nftables, with no queue | 20 s | `--max-mbit 75 --max-packets 7630` |
| 40 Mbit/s, 10,000 packets, 2% random loss each way, and a NAT | 10 s | `--max-mbit 37 --max-packets 9620` |
| The receiver is killed | | An error that names it |

## Who gets traffic

The receiver calls the edge's machine, as a viewer does, so it works behind a NAT, and the traffic takes the media's own port and route. Each request is signed with a key from the cluster secret.
Each reply holds a cookie: a MAC of the address that it is sent to, the flow and the time, under a key of that run alone. Traffic goes to an address for 3 s from the issue of a cookie that came back from it in a signed request.
A recorded request with a false source draws one reply, which is smaller than itself. As with ICE's consent, someone who can read and forge packets on the sender's own path could relay the exchange.

Traffic packets carry only the flow's random id. A MAC on each would have made the processor the limit.

## Leaving viewers alone

Asking the admin listener alone would miss a node on another address, as the runbook's are. So each side also holds the media port, by TCP as a node does, and first watches its interfaces' counters for a second.
The port is the one check that needs no flag and has no gap: a node cannot start on it meanwhile. Another machine behind the same uplink is not protected.

## Not built

Joins a second are not measured, since an edge derives them from its stated path. Nor are inbound packets.
