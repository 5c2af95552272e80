# Stock clients that could not publish or play, and four departures from WHEP

State: fixed

Found by: a model tester (public reports, and the WHEP draft)

**ffmpeg at an origin with two addresses.** ffmpeg tries only an answer's first candidate, and timed out if that was on the other network.
Leading with the address at which the offer arrived would be wrong behind a 1:1 NAT, where that is always the private one, and the door is seldom the origin.
The door now passes on the sender's address, and the origin leads with a public address for a public sender, or else with the private one of the longest common prefix.
A balancer's private address must not pass for the sender's, so a door with `--url` believes only `X-Forwarded-For` or a public peer. ffmpeg then published from either side, where it had sent no frame.

**H.264 without `packetization-mode`.** RFC 6184 reads that as mode 0, which takes no fragments, so it got 422. GStreamer's usual caps state none, and decode fragments.
Such a format is now served if the offer has none of mode 1. One that states mode 0 is still refused.

**TURN in `OPTIONS`.** The links hold credentials, so they go only to a client whose token would be accepted, and never in a CORS preflight.

**WHEP.** `HEAD` names the profile, a `PATCH` of SDP gets 422, `rtcp-mux-only` is answered whether or not it was offered, and a link announces the JSON `PATCH` and sessions of several streams.

**Tests.** `TestTheCandidateThatASenderCanReachComesFirst`, `TestABalancersAddressIsNotTakenForTheSenders`, `TestH264WithoutAPacketizationModeIsTakenButNotPreferred`, `TestStockClientsFindWhatWHEPAndWHIPPromise`.
