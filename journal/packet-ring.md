# Sending through a packet ring

**Problem.** The kernel's sends are about half of what a viewer costs. Into a device that discards, an `AF_PACKET` transmit ring took 1.7 µs for a
train of 29 packets where `sendmmsg` took 4.2, though nobody had checked that its packets arrive. It needs `CAP_NET_RAW`, passes by routing and the firewall, and
would have to find its next hop by itself. So it had to save a fifth of an edge's whole cost on [the stand-in card](../docs/contributing/benchmark.md#the-stand-in-card).

## Tried

Commit `2f1aaee` gives it every advantage. Trains are sealed straight into the ring's frames, a virtio header asks for segmentation and the checksum,
the queueing discipline is bypassed, and one call sends a batch. It knows only IPv4 and a device without ARP.

`bench/cost` through the card with offload: 800 viewers of the mix on one core, every frame verified, a ring of 8 frames. The runs alternated, on a busy machine.

| | `sendmmsg` | Ring | Change |
|---|---|---|---|
| The edge, µs for a viewer-second | 683, 725, 562 | 823, 665, 513 | +21%, -8%, -9% |
| Its delay, p99 | 69, 70, 62 ms | 117, 335, 92 ms | |
| Its clean viewers | all | 100%, 82%, 100% | |
| The floor | 400, 521, 450 | 596, 456, 447 | +49%, -12%, -1% |

The ring's size made no difference that the noise let us see. Against 446 and 515 µs with `sendmmsg`, the floor cost 560 and 577 with 4 frames,
590 and 490 with 16, and 576 and 676 with 64. We did not look for the cause of the longer delays.

## Why it gains little or nothing here

We expected the copy from user space to go. It only moves: a tap device does not hold on to a process's pages, so it copies them before
it queues the packet. In a profile of the floor, `skb_copy_ubufs` was 72% of the ring's send, and 44% of the floor's time.

## Decision

No run came near a fifth, so the next commit removes it.

The stand-in is unkind to the ring, though. A real card would read the frames in place. Taking that copy out of the profile leaves about 200 µs less, which would be
over a quarter of an edge's cost. That is an estimate, and a high one: frames would then stay in flight, so the ring would need hundreds of them, and sealing
would write to memory that is in no cache. It is worth one more trial on a real card with UDP segmentation offload.
