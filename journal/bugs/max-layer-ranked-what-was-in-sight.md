# A token's `max_layer` ranked whatever layers were in sight

State: fixed

Ids: tickets-2, tickets-3, tickets-4, tickets-7, tickets-8 and tickets-13 of 46529776

Found by: a model tester

**How it showed.** A viewer got a layer above its token's in five ways: the top layer was also sent in a cheaper codec; a lower layer had stopped; it failed over while keyframes were staggered; a replay's second sender listed its layers in another order; or its first sender had one layer. By HLS, a pause of its own layer gave it 403.

**Cause.** Three places each took the limit for a rank among the layers that they happened to see. The edge applied it only to the layer that it aimed at, and not to the one that it opened on.

**Fix.** `media.Ranks` places a layer in the whole publication, with stopped layers, other codecs and unseen ones, which count as lower. An edge cuts the viewer's ladder by it before it chooses a codec, so whatever picks a layer sees only allowed ones. A live packager asks the same function, and a replay asks it for each take.

**Cost.** A limited viewer's failover waits for its own layer's keyframe. One whose sender has offered a layer and never sent it gets one step less, and may wait 1.7 s from the edge's first picture of that stream. A client that decodes only layers above its limit is ended with `unsupported-codec`. In a replay, a limited viewer's `video0` is the lowest layer and no longer the sender's first, so an address from before the upgrade may get 403 once.

**What this leaves.** A packager sees only one codec's layers, so it ranks those alone. A live playlist still lists the last segments of the previous sender's layer in that place. A journal does not say how many layers were offered, so a take in which a layer never came is ranked without it.

**Tests.** `limit_test.go` in `internal/edge/cache` and `internal/packager/hls`, `TestARankedReplayKeepsToEachTakesOwnLadder`, and `TestALayersRankIsItsPlaceInTheWholePublication`.
