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

`spillway-lab bench --only ring` took 510 to 590 µs for a second of each of 800 viewers on a Zen 3 guest, against 592 to 622 on the card with offload.
