# Keyframe requests need a permit from a majority, which stays open until its receipt

## The problem

P3 says that an encoder gets at most one keyframe request in 2 s, over all its connections. Three ways to break it were known, and each had a note that no fix was possible.

| Bug | On real programs |
|---|---|
| [Both sides of a split ask](bugs/requests-in-a-split.md) | 11 of 32 requests came too soon, and 18 of 29 with the manual's remedy of a keyframe every 2 s |
| [A held request meets the standby's](bugs/held-request-meets-the-standbys.md) | About one stall in 20 |
| [A sender answers no ICE checks](bugs/requests-after-a-stall.md) | Only in tests |

Any one child could give an origin the right to ask, and an origin guessed from keyframes and transit times what the other had done. Those notes showed only that the safe answer is slower.

## The design

`origin/permit` has two invariants. A request is open until the sender answers an ICE check that was sent behind it, and the next leaves 2.05 s after that.
Connections that may share an encoder are asked only under a permit from a majority of a fixed list of voters. [The architecture](../docs/contributing/architecture.md#keyframe-requests) has the steps.

A voter's whole state is one record for each session: "I bar the others for this long", with a rising number. A ballot is a record of 33 s, and a receipt replaces it with one of 2.05 s.
So messages may be lost, repeated or reordered, and voters can copy each other's records.

### A voter that restarts

Nodes have no disk.

| Option | Result |
|---|---|
| Every voter waits 33 s after its start | Safe. A new fleet could not ask for 33 s, nor could one in a rolling restart. Not built |
| A young voter counts if all voters grant (the first plan) | An only voter that restarts forgets its permit. A fleet that loses a node in its first 33 s cannot ask. Not built |
| A young voter is ready once all the others have answered | Two requests met in the random test, and in two directed ones |
| **It is ready once it has copied the records of enough ready voters; or all have answered and nobody knows of a predecessor; or after 33 s** | Chosen. A new fleet outlives a minority of its voters after 1 s |

"Enough" is as many as must include one of any majority that its predecessor was in. The copy must begin a round (0.7 s) after the start, because a ballot that the predecessor granted may still be on its way to the others.
Every call carries the process that the caller has known in each voter's place, so an origin also tells voters that have all restarted that they are no new fleet.
If every voter and the asking origin lose their memory together, that cannot be told from a first start. The new session's wait of 2.25 s then covers all but a request that a path still holds.

### An origin that fails with an open permit

The voters cannot know whether its request was never sent, has arrived, or is held. In `treesim`, an origin was killed at a random moment, with senders 40 ms away that never publish again and make keyframes only when asked:

| Takeover | Before: median, longest | Now: median, longest | Now: waited for the lapse of 33 s |
|---|---|---|---|
| Nobody asks (60 seeds) | 3.06, 3.14 s | 0.74, 0.82 s | 0 |
| Viewers ask all the time (500 seeds) | 3.06, 3.14 s | 1.14, 2.22 s | 8 |

Those 8 are the price of P3. These keep the span short, or end the wait:

- **A poll and an ICE check come before the ballot.** They bind nobody. Without them, an origin whose sender's path has died, or that hears nothing, goes on taking permits that it can never close.
- **The sender's goodbye is a receipt, and so is its next session with `resume=`.** Our publishers therefore wait 2 s, unless `apart` leaves them no origin.
- **A drain waits up to a second for the receipt.**
- **`encoder=own` needs no permit.** That covers browsers, the usual encoders that make keyframes only when asked.

These were considered and not built:

| Option | Why not |
|---|---|
| Take a keyframe on the standby's connection for the receipt | It may be the encoder's own. For any time limit there is a keyframe period that falls inside it |
| Take the death of the origin's process for the receipt | Its request may still be in the path |
| Let a permit lapse after 7.75 s, which allows a path to hold a request for 5 s | Tried. Two requests came 450 ms apart in the first seed of `TestNoFaultsBringTwoRequestsTogether` |
| Let the standby go on air at the keyframe that answered the lost request | It lies within the 250 ms that a takeover must skip. Digests could prove it unshown, which would bring the picture back in most of those 8. Movers would still wait, and a wrong proof repeats pictures. This is the next thing to try |

### A sender that answers no ICE checks

At first such a sender was asked only every 32 s. A hand-written test sender of that kind then left viewers without video to the end of a run, where the first release took 0.8 s.

| Second kind of receipt | Result |
|---|---|
| The keyframe that follows the request | It may be the encoder's own, so it proves nothing. Not built |
| A plain retransmission | A network can make a copy too. Not built |
| **An echo: the RTX of a packet that only a NACK behind the request has named** | Chosen (`origin/echo.go`). It costs one packet for each layer and request |

Browsers send old packets as RTX unasked, to probe their bandwidth. So echoes are used only while a sender has answered no check, and it gets eight before its first request.

### Lists that differ

Two lists may each have a majority. A voter refuses a caller with another list, and a node that is on its own list says so in gossip. An origin that knows of a voter under another list takes no permit, and `status` says why.
All lists of one count as the same list if they lead to the same node, so a first node without flags and others that join it need no change.
Nodes that each list only the others have no voters, and must be given `--voters`.

## Wrong guesses

- **Two askers would sort themselves out.** The last holder knows best when the window ends, and starved the other. It now gives way for 0.5 s if it has kept another waiting.
  At first a permit that was handed back unused counted for that too. Two askers that split the votes then both waited exactly 0.5 s, again and again.
- **Every new session should bar the others for its first window.** A standby that reconnects every second would have stopped all requests. It now only shortens its predecessor's record.
- **The old wait of 2.4 s only served P3.** It also kept bidders from asking too early. Without it, one asked before its keyframe could follow what was shown, and audio stopped for 2.4 s.
  Others asked encoders whose periodic keyframe was about to come, which the lab counted as needless. Both now have conditions of their own.
- **A standby's keyframes show its encoder's period.** They showed the pace of the primary's requests, so the standby waited for a keyframe that nobody had asked for. Senders that are off the air wait for no beat.
- **The ICE check fits in a round.** A sender over 0.7 s away was never asked.

## What went

The turns (`tree/asking.go`), the search for lost senders (`tree/solitude.go`, `node/lost_senders.go`), the transit estimates (`keyframe/path.go`), and the rules by which a bidder kept or gave up its turn.
Without tests, and with the other changes to takeovers made at the same time, `tree` went from 5,151 lines and 147 constants to 4,902 and 118. `keyframe` went from 523 and 24 to 335 and 18. `permit` has 699 and 24, of which 14 name states or kinds.

## Evidence

On real programs with a stock Pion encoder, one run each:

| Fault | Requests under 2 s apart |
|---|---|
| A split, with keyframes every 10 s, every 2 s, or only when asked (twice) | 0 of 20, 18, 20 and 19 |
| Ten stalls of the primary's origin, of 2.4, 3.3 or 5 s | 0 of 59, 67 and 74 |
| Ten stalls of the encoder's link | 0 of 48 |

Chromium, Firefox, GStreamer and Pion were each seen to give receipts. OBS has not been tried.

`TestNoFaultsBringTwoRequestsTogether` runs 600 seeds with one to five voters, and loses, delays and reorders messages while nodes restart, pause and are cut off.
Fourteen rules of the package were broken one at a time. Twelve failed a test at once, and `TestVotersThatAllRestartWaitOnceAnOriginTellsThemSo` was written for the other two.

### The election's times, drawn at random

`tree.Election` holds 14 times. In `treesim` and in the schedule `random-elections`, every node draws each from a tenth to ten times its default, and only P1 to P3 are judged. That found three things.

- A newcomer's bid could hold back the one frame that would have shown it to be connected together with the sender on air. It then passed for a restart, and skipped no trail. It now bids only after that frame.
- A later encoder that stated no trail passed for a restart if it connected just after the other had stopped (6 of 400 seeds). Now only one of the same priority does, and 400 seeds with different priorities pass. The test states its trail.
- A connection without a priority that begins during a split cannot know of its encoder's other connections (1 of 500 seeds). The manual requires priorities, and the test excuses only that case.
