# One viewer without I/O, which notices silence itself

## The problem

A browser takes 5.1 to 7.3 s to report a dead server, and the promise is a picture within 5 s, so the client has to
notice and move. The lab needs thousands of such clients and users need one with a simple API. If those were two
programs, the lab would prove nothing about the one that users get.

## One core, two drivers

`internal/viewer` takes packets and the time, and leaves requests and sockets to a driver. `client.Watch` drives it with
a mutex and a timer, and `lab/audience` with polled sockets. A Pion `PeerConnection` for the public client would have
been less code, but failover and repair would then exist twice. I did not build that. Pion's `PeerConnection` is the
*server* in the client's tests instead, as a check from outside.

The same split lets the tests run failover in virtual time, with real DTLS and SRTP.

## Choices, by reasoning and not by measurement

| Question | Chosen | Why not the other |
|---|---|---|
| What feeds the 600 ms watchdog | Authentic RTP and RTCP | An edge that has lost its feed goes on answering ICE checks. For other servers, which have no heartbeat, answered checks count and the limit is 5 s |
| A socket per viewer or per session | Per session | A server finds sessions by address, so a viewer that returns to the same edge from the same port would collide with itself |
| A slow front door | Ask the next after 450 ms, and keep both requests | A short timeout would abandon a door that is merely making its own second try. The later grant is deleted, so its seat is not held |
| Whom `Retry-After` binds | All doors for `full` and `not-live`; otherwise that door | One cut-off node must not cost a mover a second |
| Nominating | In every check | It saves a round trip. If a slower path answers later, the client checks its own again to call the server back |
| Packets that beat our own keys | Kept, up to 512 | The handshake ends on another goroutine. Dropping them would turn the lab's scheduling into lost first packets at witnesses |
| NACKs for numbers before the first seen | Not sent | They would help, but a browser cannot send them, and the lab would stop testing how the edge copes with a lost start |
| Writing transport-cc | Our own fixed ring | It sits on the lab's path for every packet and must not allocate. A test reads its reports back with Pion's parser |

## Measured

600 viewers on 3 edges of a shared machine, a 40 ms round trip, senders that answer requests; one run each. The gap is the
longest that any of a moved viewer's pictures stood still.

| One edge is | Moved | Gap: median | p99 | Worst |
|---|---|---|---|---|
| Killed | 200 | 910 ms | 1,072 ms | 1,318 ms |
| Paused | 200 | 942 ms | 1,017 ms | 1,078 ms |
| Drained | 200 | 126 ms | 945 ms | 956 ms |

The runs found two faults in the edge. In the first two, witnesses saw packets out of order at their joins, because a
batch could hold two queues for one line; that is fixed. In the drain, every gap over 400 ms belonged to a viewer on a
3.5 Mbit/s link, whose first keyframe from the new edge came about 850 ms late.

## What I got wrong

- A session that failed was replaced at once, so a server that granted offers and then failed the handshake was called
  in a tight loop. A new search now rests for 200 ms or more from the last grant, which an ordinary move never feels.
- The first drain test failed because its scripted edge sent no heartbeat while it waited for a keyframe, and the viewer
  rightly left it. The script got a heartbeat; the limits stayed.
- The lab first reported every lost STUN packet as a lost set-up packet, which excuses a stall. Once a session is up, a
  lost check stalls nothing, so it no longer counts.
