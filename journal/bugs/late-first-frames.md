# A browser may stand or stay black after an unlucky start

Ids: K32; N7, N64 of f187c207

State: partly fixed

Found by: lost-starts.md and firefox-false-start.md

## First frames that come after their successors

**How it showed.** A relay held Chromium's first packets back while later ones passed. An earlier try saw nothing in 24 joins. What matters is the share of late frames, so this one
used a packet a frame: with 12 held for 100, 170, 230 and 300 ms, the picture stood for 1.3, 0.7, 2.2 and 3.0 s.

**Cause.** That of [the resent start](../lost-starts.md#the-resent-start-stood-still): the line by which a browser times its frames goes flat. The cure for that was carried only by the resent keyframe, which a browser drops if the original comes first.

**Fix.** From when transport-cc reports a stream's first packet missing, each new frame asks for no playout delay. A browser takes those frames in right behind the late ones. The buffer returns as after a resend.
In 25 joins at a 40 ms round trip, with 8 to 20 packets held for 60 to 300 ms, the longest gap was 0.22 s.

**What remains.** The report and the frame take a round trip. At 300 ms, with packets held for 150 to 450 ms, the longest gap in 12 joins was 0.99 s.
Starting every join without a buffer would close that, and was not built: all would pay for what befalls few.

**Cost.** A browser whose first packet is overtaken across a report plays without its buffer for a second or more, when a lost packet shows as a hitch.

**Tests.** `a session whose first packets are overtaken` in `e2e/browser/starts.test.js` stood for 3.0 s without the fix. `TestABrowserWhoseStartIsOvertakenPlaysWithoutItsBufferAndThenGetsItBack` in `internal/edge` shows it in virtual time.
`TestAFarBrowserWhoseStartIsOvertakenHasDroppedItsBufferByThen` there is expected to fail on the long path. It shows the cause, that the word comes after the late packets; the stand itself is a matter of chance in a browser.

## Firefox throws away a keyframe that arrived whole

Our player opens a new session for that. A stock client asks for a keyframe, and has one within the gate's window unless the sender ignores requests.
`TestAViewerThatThrowsItsFirstKeyframeAwayHasAnotherInTime` has both senders, and is expected to fail with that one.

### Why no fix is possible

A viewer that threw the keyframe away, and one that decoded it and asks anyway, both acknowledge every packet and send a PLI. The first needs the group again under new numbers,
which shows the second its pictures twice ([that was tried](../firefox-false-start.md#the-rule-was-removed)). Repairs under the old numbers are dropped by both.

## Seen on the way

A first version of the relay passed checks from both of Chromium's addresses, and lost the replies to one. At a 400 ms round trip most joins then had no picture after 7 s.
The trace shows the edge sending its DTLS flight on another path than that by which the hello came ([handshake-on-wrong-path.md](handshake-on-wrong-path.md)).
