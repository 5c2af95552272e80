# A viewer who is being handed over gets frames from two edges

Ids: K4 of 46529776
State: fixed
Found by: the lab, with 365,200 viewers

**How it showed.** Eight of our clients had migrated, and had also asked a busy door. Their new sessions began with frames that the migrated ones had just sent: 175 breaches of P2 on the wire, and none at a decoder.

**Cause.** We take it to be this, which a scripted edge shows in the same way. The run's own record is too coarse to prove it.
An offer names the place where the old session will stop. That session can go on past it: a backup takes it over without hearing of a drain, or an edge that was silent wakes to drain.
The viewer dropped those frames, but kept the session, which went on to send the keyframe at which the next began.

**Fix.** The old session ends at its first packet past that place. If that packet begins a keyframe, and the next session has not connected, the viewer plays on and passes that session up.
An offer that has failed no longer limits what the old session may show.

**Not chosen.** Always playing on and asking anew never ends where an offer and a handshake take longer than 0.7 s.

**Cost.** In those cases the audio stops until the next session has connected. If that has connected and the first such packet begins a keyframe, the packets of it that are under way still come twice.
The player is unchanged: a page cannot see packets, and already shows nothing twice.

**Tests.** `TestNoFrameComesFromTwoEdges` and `TestAViewerWhoseOffersAreRefusedPlaysOn` in `internal/client/viewer`.
