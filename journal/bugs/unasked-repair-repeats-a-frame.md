# After an edge's death, the new edge sent repairs that nobody had asked for

Ids: the server's side of W37

State: fixed

Found by: a model tester, whose player fired `sei` twice for four frames after two of five kills

**Cause.** Each takeover makes a session's packet indexes jump, and a viewer's SRTP can follow only so many jumps on an SSRC that carries nothing. So once they add up, the edge gives each SSRC a packet, four times over.
For RTX that packet was a repair of the latest one. Where a frame is a single packet, Chromium hands such a repair to the page's transform as that frame again. That explains both the four frames and the kills that showed none.

**Fix.** The packet is now RTX with only padding, like a probe. A track without RTX still repeats its last packet, byte for byte, which SRTP drops as a replay.

**What remains by design.** An edge also repeats packets that are unconfirmed or too late to be asked for, and a repair can cross a late original. So the player must drop repeats too, and now does.

**Test.** `TestExercisingRTXRepeatsNoMedia` fails without the fix. In Chromium with the old player, 0.7.1 repeated 7 frames in 5 kills. With only this change it repeated none in 9.

**Review.** A model reviewer who did not write the change tried the padding on other clients. Chromium and GStreamer 1.22 still took repairs after six and eight takeovers, and Pion played on after six. The player repeated none of 624 `sei` events in five kills.
