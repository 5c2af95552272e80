# A zero-copy send ring

**Problem.** The kernel's sends are a third to a half of what a viewer costs on a card with UDP segmentation, and two thirds on one without, such as Amazon's. [An `AF_PACKET` ring](packet-ring.md) gained nothing, and in a prototype neither did AF_XDP that copies.
That prototype gained much only where the card reads frames in place: on a stand-in, a viewer's 546 µs fell to 368 on Zen 5. It had one shard, IPv4 and a fixed next hop.

**No real card could be had.** Every speed here is a stand-in's, and that is why `--xdp` is off by default.

## Design

| Question | Options, and the choice |
|---|---|
| What goes by ring | The prototype sent everything. **Now only RTP does.** Reports and checks stay with the socket, so the kernel goes on finding next hops and noticing when they fail, and we need no ARP or neighbour discovery. Any packet that a ring cannot send takes the same way |
| Routes | A copy of the tables would have to repeat the kernel's rules, multipath and source selection. `bpf_fib_lookup` needs forwarding to be on. **So each shard asks the kernel for each peer,** and forgets the answers when anything changes. I had planned a goroutine for that, with stale answers meanwhile, but the kernel answers within the call |
| How to ask | `netlink.RouteGet` receives into 64 kB of its own for each call. So the request is built with that library, and read into one buffer |
| Changes | News from the kernel only causes a new look, five times a second at most, so lost news does no harm. A router's new hardware address costs no question about routes |
| Fewer queues than shards | Refusing would stop most small machines, and leaving some shards on sockets would load them unevenly. **Shards share a queue,** each with its own ring, and one pool of memory |
| Giving memory back | The prototype counted completions, and took them to be in order. With shared queues they are not. **Each block of 64 kB counts its own frames** |
| Receiving | A driver with zero-copy also receives into our memory. The program passes everything, so the kernel copies each packet out and recycles the buffer. We hand over twice the driver's ring, once |
| A driver without zero-copy | It could be refused, but then nobody could try the flag without such a card. It runs, with the seats of a card without offload and a warning |
| A card that stands still | The shard waits 50 ms, once, and then uses its socket until the card moves. With 5 ms, a stand-in that was short of cores had packets overtake the ring's, and viewers asked for all of those again |
| Checksums | None for UDP over IPv4, since SRTP has a tag. For IPv6 plain Go takes 83 ns for a packet's headers on an Intel Xeon (model 207), against 7 for IPv4. The prototype's AVX-512 took 34 on Zen 5, and was left out |
| Padding | None, since a ring has no trains. The tariff drops its allowance for it |
| The rings' library | gVisor's is part of a very large module, and the others are young or lack fences. Ours is about 200 lines of system calls |

## What was tested

On veth pairs, where the kernel copies: five shards on two queues in both families, and changes of routes, rules, MTU, next hop and carrier. Chromium played over IPv4 and IPv6, through a change of its hardware address and a route that needs fragments.
A model of a card completes frames late and in any order. The lab's judge verifies every frame through the stand-in.

**Never run:** a driver's zero-copy path, and with it the buffers for receiving. Those follow the kernel's interface, and nothing more is known of them.

## Measured on the stand-in

The target was 2,000 clean viewers a core **on Zen 5**, which is 2,500 on a core that survives the surge. Only a 32-core Zen 3 guest could be had, with socket buffers of 8 MB. **The target was missed there by about half, and the ring gained little over a card with offload.**
The stand-in burns 50 ns a packet as a driver.

`spillway-lab bench --only ring` gives the µs for a second of each of 1,200 viewers. The runs alternated.

| | Runs | The card with offload, straight after |
|---|---|---|
| **As built:** sealed in place, with `PREFETCHW` ahead | 618, 598, 478 | 563, 770, 530 |
| Sealed in the cache, and streamed out with `MOVNTDQ` ([the patch](zero-copy-ring.patch)) | 546, 566, 507 | 617, 546, 568 |

Streaming lies within the spread, and would take frames out of a cache from which a real card may read them, so it was left out.
Single runs under `perf`, before the stand-in had huge pages, gave 610 as built, 673 without the prefetch, and 635 when the oldest free block was taken and not the newest.

In the `surge` rows one core meets what a survivor meets. A pass is 99% clean, with p99s of 100 ms for delay and 500 ms for first frames. The headline would be four fifths of these audiences, and was not run.

| Stand-in | Viewers | Passed | Clean | Delay p99, ms |
|---|---|---|---|---|
| Ring; with streaming | 1,250 | 2 of 2 | 100% | 70; 69 |
| Ring, on small pages, under `perf` or with the oldest block, while the host held the guest up | 1,500 | 0 of 2 | 70, 72% | 307, 287 |
| Ring, on small pages, before the edge's later savings | 2,500 | 0 of 3 | 48, 66, 71% | 263 to 283 |
| Card with offload | 1,250 | 1 of 1 | 100% | 77 |
| Card without | 400 | 0 of 1 | 96% | 241 |
| | 480 | 0 of 1 | 75% | 135 |

So the ring gives a card without offload, which failed at 400, what a card with offload has. The target of 480 a core without offload needs 600 in this row, and was missed too. Nothing here changes that path.

## How far from the roofline

| Part of 610 µs, under `perf` | µs | On Zen 5, by the prototype |
|---|---|---|
| Sealing | 195 | 114 |
| The emulated driver | 45 | 40 |
| Prefetching, headers, descriptors and the lookup of the flow | 75 | 23 |
| The rest of ticks | 125 | 92 |
| Feedback | 75 | 72 |
| The feed, naps and the rest | 95 | 67 |

I had expected the prototype's third off. But Zen 3 seals with AVX2, at about twice the cost, and sealing is the same on every path. The ring's own work is also three times the prototype's.
The likely cause is that it writes to lines which the stand-in's threads have just read on other core complexes. That was not shown, and a real card may do better or worse.

For 2,500 viewers a core that is 76% busy has 304 µs each. Sealing, the driver and reading feedback already take more on Zen 3.
