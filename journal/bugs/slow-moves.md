# A mover waits too long for a keyframe

Ids: K28, K29; N22, N29, N77 of f187c207

State: open

Found by: second-faults.md, lost-starts.md and docs/promises.md

**How it shows.** If a sender ignores requests and has groups of 10 s, a mover's picture stands for up to that long. If a second edge dies while a distant mover is connecting to it, its 3 s run out.

**Cause.** A new session must begin with a keyframe that shows a later picture than the viewer has seen, and each session takes six round trips to set up.

A viewer who has lost a frame for good is in the same place as the first mover.

**Test.** `TestAMoverHasAPictureInTime` has both, and is expected to fail.

## A lost first packet with the keyframe 2 s away

The wait for the keyframe can leave the start 0.75 s. Three changes to `edge/opening.go` were tried on 20,000 starts, at 2% loss in bursts of four and a round trip of 40 ms:

| Change | Starts over 0.75 s | Longest | Starts that were resent |
|---|---|---|---|
| None | 30 | 2.8 s | 303 |
| Resend once a report lacks the first packet, with no request | 16 | 2.5 s | 358 |
| Always send the first packet twice | 76 | never began | 31 |
| Resend after 0.4 and 0.8 s without a report that it has come | 11 | 1.1 s | 305 |

None ends it. The last was left out although it helps: it would resend 32 packets to every joiner whose reports are late, which is all of them on a full path, and take the buffer from every far browser.
`TestAStartThatLosesItsFirstPacketsIsInTimeForAMover` in `edge` is expected to fail.

## Why no fix is possible

**A sender that ignores requests.** Between the viewer's last frame and the sender's next keyframe there are only deltas. An edge can do four things.

| It sends | What breaks |
|---|---|
| The cached group | It repeats pictures (P2). H.264 has no mark for a frame that is decoded but not shown, and a witness would see it on the wire in any case |
| The deltas after the viewer's last frame | A browser's new session has a new decoder, so they have no chain (P1) |
| A keyframe of its own | It would have to decode and encode, and the sender's next deltas would not fit that picture (P1) |
| Nothing until the next keyframe | Time. This is what it does, and the promises' third excuse |

**A second death.** The test's round trip is 360 ms. Its trace, from the mover's first request:

| At | |
|---|---|
| 0 s | It asks. The only other edge is alive, and seats it |
| 1.2 s | That edge dies, about when its answer arrives. The first is just coming back |
| 2.7 s | The mover gives the media port up and asks again. At 2.8 s it reports `no-connection`, a true reason, so P4 as written holds |
| 3.7 s | It is seated |
| 5.4 s | It has a picture, 6 s after its last |

An offer takes three round trips, and ICE with DTLS three more. Had the client known of the death one round trip after it, the picture would still come at 1.2 + 0.36 + 2.2 = 3.7 s.
Until then it cannot tell a dead edge from a lost packet. Opening two sessions for each move would double every rush, and here there was no second edge to open one on.
Giving the port up sooner could gain up to a second of P5's five, at the cost of starts on lossy links; that was not tried.
