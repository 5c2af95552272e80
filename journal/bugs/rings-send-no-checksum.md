# Packets that left by a ring over IPv4 had no UDP checksum

Ids: S5
State: fixed
Found by: a model reviewer who read the code against its specifications

**How it showed.** It was not seen on a network. A translator from IPv4 to IPv6 may drop a datagram that has no checksum (RFC 7915, 4.5). With `--xdp` the handshake leaves by the socket and the media by the ring, so a viewer behind such a translator would connect and get nothing.

**Cause.** The ring left the checksum out for IPv4, since SRTP's tag already protects the datagram.

**Fix.** One function writes the length and the checksum for both families.

**Cost.** A packet over IPv4 is now summed like one over IPv6. [That took 83 ns, against 7](../zero-copy-ring.md), when the ring was built. It was not measured again, and nor were the ring's rows in the benchmark.

**Test.** `TestEachFrameIsSentOnceAndWholeHoweverLateTheCardIs` required a checksum of zero for IPv4. It now requires a right one, and fails without the fix. No real translator was tried.
