# One stream that a client cannot decode stops its others for good

Ids: frames-2 and frames-3 of 46529776
State: fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** A Go viewer wished for a stream in H.265, and was refused. Its other video stopped within a second, and every later wish was refused too. A page that followed a broadcast added no stream after such a one, and failed for good when it lost its edge.

**Cause.** An edge refused an offer whole if it lacked one stream's codec, and both clients kept that stream in every later offer. The Go client also kept the refused line, and went on dropping the frames that it had asked a next session for, although there would be none.

**Fix.** An offer can say that it takes some streams without the others, and the answer names those others. The player always says so. The Go client does after its first offer, so that `Watch` still fails with the cause. A refused `SetWishes` is undone, and a refusal of the next session lets the present one play on.

**Not chosen.** The clients could have read the stream's name from the refusal's text, and left it out. That takes one more offer for each such stream at every move, and the stream would not come back with a codec that they have.

**Cost.** A page that decodes only some of the streams by WebRTC now plays those, where a newcomer fell back to HLS for the main one. A stream that turns undecodable beside others that play just stops, and the cause is told only at the next offer. An edge of 0.8.0 still refuses the whole offer.

**Tests.** `TestARefusedWishLeavesWhatWasPlaying`, `TestAStreamThatTurnsUndecodableCostsNoOther` and `TestAWishForMoreStreamsThanASessionCanHaveHadIsMet` in `internal/node`, and `e2e/browser/undecodable.test.js`.
