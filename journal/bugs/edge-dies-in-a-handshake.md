# An edge that dies during a handshake leaves a stock client with nothing

Ids: N11, N12 of f187c207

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

In a machine's share of the event, where edges crash during the surge, it still caught 1 to 7 of 2,000 viewers in each run. No large run could have passed.

**What was built.** No design gives such a viewer video, so it gets the other half of P4: it is told. One invariant makes the two cases meet: *a stock client finishes its handshake only once a backup has the keys.*

| The edge fails | Then |
|---|---|
| Before a backup has the keys | A backup that has won its pact waits 1 s for the edge to come back. It then nominates itself and sends a fatal DTLS alert, which needs no keys |
| After that | A backup takes the session over. The keys come with the edge's last flight, which it sends first |

Chromium, Firefox, GStreamer, Pion and libdatachannel all failed or closed 1.2 to 1.5 s after the kill. Each was tried once when held at its ICE checks, and once at its second flight.

The alert alone was not enough: in one seed of 12 a viewer connected and played one frame, and no backup took it over. Holding the last flight closed that in 40 seeds of 40. It costs a stock client's join a round trip between edges, rounded up to 20 ms.

Holding the flight brought two bugs, which a review found. A viewer that offered `a=setup:passive` never connected, because the edge's last flight is then not the handshake's last. Such a handshake is no longer held.
And the first keyframe left in the same tick as the held flight, although Firefox drops media that comes so soon. The pause of 30 ms now follows the flight.

The hold ended after 250 ms in any case, which broke the invariant for an edge that was cut from the fleet but not from its viewers. In three cuts of about 2 s, 26 of 36 joining Pion clients connected, and then got neither video nor an alert.
The first guess was that the backup's nomination took their ICE pair. But 16 of 36 had no video with the alert taken out, so that was at most a part of it. An edge that has no lease, or has had no feed for 250 ms, now goes on holding.
In the same test, 31 of 36 then got the alert within 3 s, and the others got video.

An alert with no nomination and no vote was considered, since a client that has finished its handshake should ignore plain text. It would not reach a client whose ICE has yet to connect, and it would rest on every client's ignoring it.

**The judge** counts the alert as a reason only for a client that never asks again, only if that session never connected, and only if the lab itself had put that edge out of service. The viewer is not clean.
The lab's stock viewers used to give a silent handshake up after 1.5 s, like our own clients. They now wait 15 s, like Chromium.

**Cuts broke it in four more ways.** A campaign of faults on real processes left eight of 922 viewers without video or an alert. All were stock clients in their handshakes.

| Case | Cause | Fix |
|---|---|---|
| The edge is cut off together with one backup | That backup took the keys, so the client connected. The other aborted. The client ignored the alert but followed the nomination, and its edge heard no more feedback | The handshake waits for *every* backup that is in a pact, until that has the keys or has lost. Both are now sent them at once |
| The edge is back within a second of losing its pacts | Its call cancelled the backup's abort, and it then dropped the session in silence | An edge that gives up a held handshake always sends the alert itself, 1.5 s after the hold began |
| A cut edge answers an offer at its own door | No backup hears of the session | The same, since no hold lasts longer |
| The edge has no other viewer, as just after its start | No pact was open, so no backup watched it | A stock client's offer opens the pacts |

The edge's own alert does rest on a connected client's ignoring plain text (RFC 6347, 4.1), in one case: a backup has got the keys and taken over, but its grant never reached the edge.
We patched edges to send every connected client that alert. Chromium, Firefox, GStreamer, Pion and libdatachannel all played on, through a kill and a drain. That trial ran on two cores, and GStreamer's audio gap at the kill was 1.4 s.

**A sound edge aborted a handshake too.** In seed 1 of `leases-add-to-late-calls`, a crowd kept every edge's core full. One backup lost its pact after 0.9 s of a hold, and the next took over 0.5 s to confirm the keys.
The hold ran out, so a stock client was left without video although nothing had failed. At that deadline an edge now finishes the handshake if it has its leases and its feed, and [a grant has come](a-slow-renewal-aborts-a-handshake.md) from each backup in the hold's second half.
The cost is an exception to the invariant: if that edge then fails before the keys have arrived, the viewer gets neither video nor an alert.

**What is left.** The viewer has no video until its page asks again. Our own clients' handshakes are not held, since they ask again. Nor are those of passive viewers, which `a-passive-client-connects-too-soon` in `TestKnownIssues` shows (history-10 of f187c207). Such a client sends the last flight itself, and Pion exports no keys before that has come.
If one backup is cut from the other edges and the edge dies within 0.3 s, that backup can abort a session which the other has taken over (history-11 of f187c207). The client ignores the alert and plays on, but follows the nomination, so its consent checks go unanswered. The known issue `a-cut-backup-aborts-a-migrated-session` holds that.

**Tests.** The schedules whose names end in `handshake` and `cut-edge-answers-offers` in `sim`, `TestAnAbortedHandshakeIsAReasonOnlyIfItsEdgeDiedInIt`, and `TestStockClientsLearnThatTheirEdgeDiedInTheHandshake` with `SPILLWAY_TEST_HANDSHAKES=1`.

**Review.** A model reviewer who did not write the change accepted the new reason of `a-cut-backup-aborts-a-migrated-session`, which was an expected failure before too. Of 20 seeds, 18 show the new reason and none the old.

A second model reader confirmed the alert as a reason for P4. It does not give the viewer video, so `TestKnownIssues/an-aborted-handshake-brings-no-video` now expects that failure, which 40 seeds of 40 show.
