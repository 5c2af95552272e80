# Only one origin told a sender of its limit

Ids: doors-8

State: fixed

Found by: a model tester (doors)

**How it showed.** With two origins, 10 of 24 senders that were closed for their bitrate got 201 for their next offer.

**Cause.** The reason was in one origin's memory.

**Fix.** A door first asks every live origin whether the sender's last session broke a limit.

**Cost.** With several origins, publishing takes a round trip more, and 200 ms more while one is silent and gossip has not yet lost it. An origin that takes longer to answer is not heard.

**Test.** `TestTheOfferAfterALimitIsToldOfItAtAnyOrigin` in `node`.
