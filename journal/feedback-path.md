# Feedback is read where the kernel puts it, in place, between naps

**Problem.** A browser sends about 17 packets of feedback a second, whatever it watches. For a thin stream that is nearly as many
datagrams as the edge makes sends, and in a profile of one, reading them was 24% of the edge. They must also reach the one goroutine that
owns the viewer's keys, and the kernel picks among a port's sockets by a hash that we do not control.

## Who owns a viewer, and when a shard wakes

1,200 viewers of one 300 kbit/s stream, each reporting every 59 ms, on two shards and two cores of a busy machine. Three 14 s runs
each, in turn, as changes to `113eafa`. Each loser was removed in the commit after the one named.

| Design | Cores | Delay median, p99 (ms) |
|---|---|---|
| **The shard that first hears the peer adopts it; a 3 ms nap between passes** | 0.706–0.716 | 28–29, 57–58 |
| An owner dealt out at admission; other shards hand its packets over by mail (`af68015`) | 0.708–0.732 | 28–29, 57–59 |
| Adoption, but waking for each packet and tick (`14cc685`) | 0.749–0.774 | 27–28, 54–55 |

We expected the mail to cost more. It was 0 to 2% in each round, hardly above the noise, though two shards hand over only half of
the packets and sixteen would hand over nearly all; that was not measured. Adoption stays because it needs no copy, allocation or lock for a packet.
Its price is that the hash, not we, balances the shards. The mail remains for TCP and for a peer whose address changes.

The nap saves 4 to 8% for 1 to 4 ms. A shard with 32 sessions or fewer has time to spare, and wakes for each packet.

## Reading it

The benchmark in `7ab397e` visits every arrival in one transport-cc report; three runs.

| Packets reported on | In place | pion/rtcp's `Unmarshal` |
|---|---|---|
| 3, a thin stream | 43–44 ns | 575–624 ns, 10 allocations |
| 48, the mix | 296–309 ns | 3,520–3,800 ns, 59 allocations, 1.9 kB |

We had guessed that unmarshalling would cost as much as a viewer's video. It would be 3 to 4% of what a viewer of the mix costs, and 16 MB of
garbage a second for each core of 500. That is still worth a small, fuzzed parser. Decrypting a report costs more than reading it
does: 9% of the thin profile, against 6.6% for reading it and all that the estimator does with it.

## Living with Go's runtime

- **Waiting.** A shard that blocked in `ppoll` kept the runtime's monitor thread at 5 to 7% of the edge. Waiting in Go's own poller, on an
  epoll set in which the socket is armed once for each wait, brought that to 0.4% (`e156a08`).
- **Spare threads.** A busy shard never yields, so with a thread for each core the feed and the handshakes waited for Go to preempt it. Two more
  threads raised the headline scenario from 42% to 83% clean, and from 31% to 93%, in two pairs of single runs. Those figures include witnesses'
  flaws from an unrelated ordering bug.
- **No goroutine for a viewer.** Once a peer's first SRTCP packet shows that its handshake is done, the DTLS connection is closed in private, and
  the goodbye that it wrote is kept for the real end. An alert from the peer revives it for a moment, to be verified (`internal/transport/dtls.go`).
