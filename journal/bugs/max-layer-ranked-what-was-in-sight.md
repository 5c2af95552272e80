# A token's `max_layer` ranked whatever layers were in sight

State: fixed

Ids: tickets-2, tickets-3, tickets-4, tickets-7, tickets-8 and tickets-13 of 46529776; limits-1 to limits-3 and limits-5 to limits-10, of the first fix; posts-1 and posts-2, of the second

Found by: two model testers

**How it showed.** A viewer got a layer above its token's in five ways: the top layer was also sent in a cheaper codec; a lower layer had stopped; it failed over while keyframes were staggered; a replay's second sender listed its layers in another order; or its first sender had one layer. By HLS, a pause of its own layer gave it 403.

**Cause.** Three places each took the limit for a rank among the layers that they happened to see. The edge applied it only to the layer that it aimed at, and not to the one that it opened on.

**Fix.** `media.Ranks` places a layer in the whole publication, with stopped layers, other codecs and unseen ones, which count as lower. An edge cuts the viewer's ladder by it before it chooses a codec, so whatever picks a layer sees only allowed ones. A live packager asks the same function, and a replay asks it for each take.

**What the second tester found in that fix.** A viewer that decoded no allowed layer was granted a session and closed, again and again, so admission now asks the same question. It passed its limit if some other layer had never been seen, so only its own codecs' unseen layers now earn it a stand-in. A stock player was moved to another codec while its layer paused, and now waits.
A live playlist whose layer was no longer allowed got 403, which players take as final. It now gets 404 unless its address allows more than its token. A layer that had expired from a replay let the next one into its rank, and now counts as a low one.

**Cost.** A limited viewer's failover waits for its own layer's keyframe. One whose sender has offered a layer and never sent it gets one step less, and may wait 1.7 s from the edge's first picture of that stream. A client that decodes only layers above its limit is refused with `unsupported-codec`. In a replay, a limited viewer's `video0` is the lowest layer and no longer the sender's first, so an address from before the upgrade may get 403 once.

**The other codecs' sizes.** A packager keeps only one codec's layers, and ranked those alone. With three sizes in AV1 and only the largest in H.264, `max_layer` 0 got the largest by HLS and in replays. It now notes the sizes of the keyframes that it drops, and every journal of the take repeats them.
A viewer with no allowed layer in the packaged codec gets `unsupported-codec`, as at an edge. In a replay with other takes, such a take has no video for it. Takes that 0.8.0 has recorded have no such note, and are ranked as before.

**What a tester found in that.** The H.264 that a gateway makes beside HEVC can be a few pixels wider, and it shrinks 0.4 s after the HEVC does. It then ranked above it, and `max_layer` 0 was refused by HLS. Sizes within a sixteenth now count as one, and a dropped layer counts with the largest size that it has had.

**Limits.** An origin that told each layer's size would also end the guess about unseen layers, and the step that it costs. A live playlist still lists the last segments of the previous sender's layer in that place. A journal does not say how many layers were offered, so a take in which a layer never came is ranked without it.

**Tests.** `limit_test.go` in `internal/edge/cache` and `internal/packager/hls`, `TestARankedReplayKeepsToEachTakesOwnLadder`, `TestARankedReplayCountsTheLayersOfOtherCodecs`, `TestALimitCountsTheLayersOfACodecThatHLSDoesNotCarry`, and `TestALayersRankIsItsPlaceInTheWholePublication`.
