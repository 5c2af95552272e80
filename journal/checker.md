# Judging the promises from the clients' record

## The problem

5,000 viewers of the Tidewater mix receive about 600,000 video frames a second, and the full event has 400,000
viewers on many machines. The promises are about single frames and single waits, and some can only be judged with
facts from other machines: whether a sender was down, whether a refusing fleet had room.

## Two steps

A log of every frame was ruled out by arithmetic, not tried: even 4 bytes a frame is 2.4 MB a second for 5,000 viewers.

So each frame is judged where it arrives (checksum, reference, order), and a viewer keeps only its sessions, refusals,
first three flaws, stalls of 300 ms or more, and frames counted by layer. Everything that needs a second party is
decided after the merge. Measured:

| | |
|---|---|
| Judging a 2 kB frame, checksum included (`BenchmarkVideo`) | 374 ns, no allocation |
| A made-up record of one stream, a stall for all and a move for an eighth | 33 bytes a viewer: 13 MB for 400,000 |

That was small enough as gzipped JSON, which `zcat` and `jq` can read, so no binary format was built.

## Readings that had to be chosen

- **Bitrate is counted in frames**, each weighed by its layer's mean size. A caster's keyframe is an eighth of its
  group's bytes, so counting bytes over a short stay would turn on where the keyframes fell, against a margin of 10%.
- **"What its link allows" is the highest layer that fits**, not the link's rate. A 3.5 Mbit/s link can take only the
  2 Mbit/s layer, so 90% of its rate is out of any server's reach.
- **Excuses are bounded.** With an unbounded one, a single lost handshake packet would excuse a server that never sends
  anything. A cut made by the lab is a fault, and never counts as the viewer's own loss. When a witness sat through a cut, as the fleet was full,
  the server was blamed for the packets that the cut had dropped. Now that session's later packets are not judged on the wire, and nothing else changes.
- **Sessions may overlap in time but not in frames.** In a drain two edges send at once, so arrival order across them
  means nothing; what is judged is that the old session's last frame lies before the new one's first.
- **A server that sends only the lowest layer breaks no numbered promise.** It is caught by `clean: 99%`, which is
  therefore a default threshold and not something that a scenario has to remember.
- **A link is full at three quarters of its rate.** At first every `bitrate` refusal counted as false unless the seats were gone too. Working out
  what the seated viewers were due would have needed no new evidence, but it must guess the overhead and cannot see catching up. So viewers count
  the bytes that each edge sends them. A mean cannot come near 100%, since a keyframe falls due for all at once; the edge aims at 76%, and the
  seats' 2% of slack is taken from that. `faults/overload-bitrate` was written to try the rule. All 341 refusals were true, and the edges
  failed otherwise: they had admitted viewers faster than they could lower them, and sent 32 of 112 away.
- **An unmeasured figure misses its threshold**, and `link_drops` has a floor, so that a fault which silently did
  nothing cannot pass.

## Refusals

A refusal used to be weighed against all who sat at an edge at some time in its fullest second of the last three, with 2% of the seats forgiven. Under churn that
excused any `full`. And `unfed`, `draining` and `unavailable` were tolerated at every door during any fault, and true whenever the fleet was full.

| Was | Is | Found |
|---|---|---|
| Whole seconds | The seats taken at each millisecond, while the request was under way | |
| 2% always forgiven | One seat for each slow offer or move of the last 7 s, up to 2% | Two seats held for 30 s |
| The ends of a run of refusals | Each of a session's first 16, with its door and how long it took | |
| Any door during any fault | The struck door, a busy one, or one cut off from the room | A door that took a restarted edge for silent |
| Any of the four reasons in a full fleet | `unfed` and `draining` need every edge to be so | `draining` at a door that was cut off |
| A true refusal ended the wait if no request followed | A request already under way must still bring a picture | |

[Placing viewers](placing-viewers.md#a-door-that-is-cut-off) has the fixes. Two allowances remain. A seat may count as taken for 500 ms after its viewer left, so where 15% of the audience
changes each second, a false `full` with 6% of the seats free still passes; `refused: 0` guards those scenarios. And an edge's seats do not count until 10 s after its fault, which is what is promised.

## Wrong guesses

- Frames missed by witnesses first counted every skip. The first real run showed 208 where the killed edge accounted
  for 101; the other 107 fell in the first five seconds, with no stall beside them, and fit joiners leaping from the cached group to
  a newer keyframe. Each viewer's first 10 s are now left out of that figure.
- A sender's being down first restarted the promise's clock. Then a partitioned origin let its sender go after 2.25 s and
  the sender was back 30 ms later, which would have bought the server a whole new limit. The clock now only stands still.
- Small scenarios were assumed to be cheap, and 13 fleets of 60 viewers were run at once on 32 shared cores. A fleet of
  nine nodes takes about 3 cores with the Tidewater senders whatever its audience. The senders lagged by up to 3.4 s, and
  all 13 runs came out void. Most showed violations as well, which without the void rule would have been blamed on the server.

## What it found first

At 60 to 200 viewers, on a machine that was busy with other work:

- Packets of a joiner's last line left the edge out of order, after a change that sent first pictures ahead of any
  backlog. Every decoder was content, because clients reorder; only the witnesses' wire showed it.
- On a stream of one frame every 2 s, a viewer that lost a frame's last packet saw no hole until the next frame, and
  stood still for 4 s (`faults/sender-habits`).
- After a partition between origins, viewers restarted on the lowest layer, and 6% fell under 90% of their bitrate.
- Twice, relays asked for far more repairs than their links had lost (50 and 324, for 2), while edges asked once for
  each loss. A light run showed one request for each. The proxies had dropped nothing in the one such run that counted
  their drops; the cause was not found.
