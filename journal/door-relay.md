# A door's own certificate, and its TURN relay

**Problem.** A fleet with HTTPS needed certificates from elsewhere, and viewers behind a firewall that allows only TLS on port 443 needed coturn, on an address of its own.

## The certificate

certmagic answers the TLS-ALPN challenge on the door's own port, so no port 80 is opened. Each door needs a name of its own. Doors that share a name would have to pass challenges to each other, which is not built. It was run only against Pebble.

## Sharing the port

Chromium's TURN client names no protocol in its TLS hello, and nor do ffmpeg and many Go clients. Only the first decrypted byte tells them apart, and net/http shows nobody that.

| Option | Verdict |
|---|---|
| A second address or name for the relay | No. A small fleet has one of each for a machine |
| Take the connection over from inside `GetConfigForClient`, and replay its hello | No. It leaves browsers' handshakes alone, but needs a second TLS server inside the first |
| **The listener makes the handshake, and looks at one byte if no protocol was named** | Chosen. It costs each connection one more goroutine |

The simulation has no real UDP sockets, and so no relay. Its doors still use `ServeTLS`.

## Who is told

A browser connects to every TURN server that it is given, at every join. Telling all would double a door's handshakes, for the few who need it. So a browser is told once a session has come to nothing, which its ticket shows, and the ticket then remembers that. The first picture behind such a firewall took 2.0 to 2.8 s in 13 runs of `firewall.test.js`, on loopback, of which 1 s is the attempt that fails.

## Where it may send

| Option | Verdict |
|---|---|
| The edges' addresses, from gossip | No. Gossip does not have them, and TURN's permissions are for whole addresses, with every port |
| **The addresses and ports of the session's own answer, in the user name, under its MAC** | Chosen. Any door can check it, and keeps nothing |

A pass also [names its session](bugs/relay-pass-ignores-its-session.md), and ends with it.

## Its cost

`BenchmarkPacket` takes 17 to 25 µs for a packet of 1,200 bytes on one core of a Xeon (family 6, model 207), with the work of the edge's socket and of the client. If the relay has two thirds of that, a viewer of 6 Mbit/s takes 1% of a core. Hence 25 viewers for each core. No run has had that many.

**A wrong guess.** The first picture took 9.6 s at first, and I suspected the player's patience. It was the test: WebRTC resolves the name with a final dot, which the browser's rule for it did not match.
