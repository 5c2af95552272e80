# An edge that dies during a handshake leaves a stock client with nothing

State: partly fixed

Found by: the headline scenario with stock clients

**How it shows.** A client has its answer from an edge that dies before the DTLS handshake is done, or before a backup has the keys. One that never asks again gets no video, which breaks P4.
The window is about 0.2 s, so it caught two of a dying edge's 252 viewers while that edge admitted 12 a second. Our clients ask again, and had a picture after 1.4 and 1.9 s.

**What is fixed.** The keys used to wait for the viewer's first media and then for the next renewal, up to 130 ms after the handshake. They now leave as the handshake ends.
`migrate-after-a-handshake` kills the edge 10 ms after a client has connected. It failed 4 seeds of 10 with the keys on the next renewal.

**Cause.** Only that edge has the certificate that the answer names, and the handshake's state.

| Option, none of them built | Why not |
|---|---|
| Backups get the certificate's key, and answer checks once the edge is dead | That helps only until the client has the edge's first flight, about half of the window. Every edge would hold others' private keys |
| The backup also gets the handshake's state before each flight | It adds a round trip between edges to each flight of every join, and Pion cannot export an unfinished handshake |

**Test.** The known issue `an-edge-dies-in-a-stock-clients-handshake` in `sim`.
