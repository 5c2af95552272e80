# After a zone was lost, a goodbye brought no end and no recording

State: fixed

Found by: a model tester (ledger-8), and a model reviewer for the stand-ins and keepers

**How it showed.** A zone lost power. A sender that had never been there said goodbye, and neither `stream.ended` nor `recording.ready` came in 90 s.

**Cause.** While an origin is silent, an end needed an edge that would say `not-live`, and none does for up to an hour while it suspects a split. The packager waited for the same doubt.

**Fix.** On the side that sends, a goodbye ends a stream of which no silent origin had last reported a sender. A packager in doubt asks the origins whether they have so ended a stream, and then finishes its recording in the bucket. Live playlists still get no end tag, which could not be taken back.
The members that stand in for too few voters were the first five by role and name, and could all be in one zone. They are now taken from each zone in turn, and of three zones none gets half the seats.
The keepers of usage could all be in one zone too. One more is then added from another. None is taken away, so nodes of 0.8.0 still find theirs.

**Cost.** A sender that starts beyond a real split is reported only after the heal. A stream that had a sender in the lost zone still waits. With zones and fewer than three voters, origins of 0.8.0 choose other stand-ins, so both sides of a split may send during the upgrade.

**Tests.** `TestAGoodbyeEndsAStreamBesideASilentOriginThatHadNoSenderOfIt`, `TestTheStandInsOutlastAnyOneOfThreeZones` and `TestUsageOutlastsTheZoneOfAllOrigins`.
