# Frames are made whole at the origin, and links carry one gap-free sequence

## The problem

The first plan had origins and relays forward each packet on arrival, and only edges assemble frames. Working
through one lost packet on paper showed three costs:

- A loss on a sender's uplink, or between an origin and a relay, is a hole at every node below it. Each of them asks
  its parent, so "one loss, at most four extra packets" fails as soon as a relay has three children.
- Every edge parses H.264, classifies keyframes, keeps parameter sets and cuts frames into equal packets: the same
  work 80 times, and 80 places where a strange encoder can crash something that holds 5,000 viewers.
- Three layers and audio are four sequences to repair, resume and seed, with no order between them.

## Options

| Option | Verdict |
|---|---|
| Forward on arrival, assemble at the edge | The costs above. Not built |
| The same, with a second number per link to tell a link's loss from a hole passed down | Fixes the repair traffic, but not the other two. Not built |
| **Assemble at the origin; number the pieces once; every hop releases only a gap-free prefix** | Chosen |
| A private protocol to viewers, encrypted once for all | No browser or stock encoder speaks it, and encryption is only about 40% of a segmented send |

## Why it costs next to no delay

An edge cannot release a frame until its last packet has come, wherever the frame is assembled. Waiting for that packet
at the origin instead adds only the time that a frame takes to cross the links between nodes in one burst: 1.5 ms a hop
for a 180 kB keyframe at 1 Gbit/s. Holding packets behind a hole at a relay costs nothing either, since the edge would
have held them. The exception is two losses on successive links, whose repairs now happen one after the other.

## What follows from it

- Relays and edges know no codec. A frame is a list of ready-made RTP payloads.
- VP8 leaves the origin with a one-byte descriptor and no picture id. Browsers then chain frames by sequence number, as
  they do for H.264, and an edge has nothing to rewrite when it switches layers.
- One sequence per publication means that a loss on one layer holds up the others for a round trip of that link.
  Between data centres that is cheaper than keeping four windows.
- The first plan had one transport for senders, viewers and links. Links share the DTLS and SRTP code, but have a port of
  their own: an operator can firewall it, and a flood of viewers' feedback cannot overflow the socket that feeds the edge.
