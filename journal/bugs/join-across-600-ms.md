# A viewer whose zone is lost can take over 5 s to join one that is 600 ms away

Ids: N68, N69 of f187c207

State: partly fixed

Found by: the simulation of far zones

**How it showed.** All nodes of a zone were cut off at once. Two of its six viewers had no video for over 5 s. The one that was traced asked again after 1.2 s, and played 4.4 s later.
22 of 24 seeds fail so. In one of ten, a newcomer in a surviving zone was seated in the other one, and had video only after 3.2 s or more. That breaks P4.

**Cause.** A join needs a connection, an offer, an ICE check and a handshake, each across the whole distance, and a lost packet adds to that. A session has no backup so far away, because renewals would not come in time.

**What might help.** A client could keep a connection to one far door open, which saves a round trip, or two with TLS. That was not tried.

**Test.** `TestKnownIssues/a-join-across-600-ms-is-too-slow`. The schedules `zones-nearest-is-lost` and `zones-one-is-lost` keep P5 at 100 and 300 ms.
`TestALostZoneAt600MillisecondsCostsOnlyTime` requires of ten seeds that all are back within 10 s, that only a newcomer who is seated in another zone starts late, by two round trips at most, and that nothing else fails.
Most late starts came from a cold connection between door and edge, which is [fixed](../far-zones.md#cold-connections) for up to 24 edges. The schedule `zones-full-at-home` covers that.

**A refusal hid late starts.** In `zones-full-at-home`, doors say `unavailable` of far edges that have room, and that one refusal used to excuse the whole wait. Counted from their next offer, 3 to 8 of the 16 newcomers still take over 3 s, in four seeds of four. `TestKnownIssues/a-refusal-hides-a-far-start` is expected to fail, and the schedule must pass every other check.
The cause is that a door gives a probe 600 ms, so an edge at that round trip counts as silent. Accepting its answer for 1.2 s ended those refusals in five seeds of five.
That is not in the product yet. Without the refusal, a newcomer of the first seed starts after 3.2 s with no reason, which fails the schedule, and there was no time to trace that.
The four newcomers of `zones-farthest-is-lost` meet it too, so `TestALostZoneAt600MillisecondsCostsOnlyTime` passes over that check for them. Its older checks are unchanged.

**Review.** A model reviewer who did not write the change found that test no looser than at f187c207, which had no check of asking again. But it excuses as many viewers as there are newcomers, so that check shows little there, and nothing in `zones-full-at-home`. Both were left so, since the bug is open.

## The false refusal is fixed

A probe of a node in another zone now has twice the time of its last answered one, from 0.6 to 1.95 s, and the longest if there was none. `zones-full-at-home` then refused nobody in 20 seeds, where it did in all of 12.
Its check is now that nobody is refused, that a newcomer who is seated at home starts in 3 s, and any other in 10 s. `TestEdgesInAFarZoneAreNotTakenForSilent` fails without the fix.

**Open.** The late start that the refusal had hidden remains: up to 6 of the 16 newcomers, in 17 of 20 seeds, where 3 to 8 were late after their refusal in every seed. A far join takes four and a half round trips, which is 2.8 s.
A lost call to the edge makes that 3.0 to 3.7 s. Others took 5.1 to 6.3 s, and those that we read had left their session in the handshake, and said `no-connection`.
Sending the DTLS hello with the first ICE check would save the Go client a round trip. That was not tried. `TestKnownIssues/a-far-newcomer-starts-late` replaces `a-refusal-hides-a-far-start`.

**Review.** A model reviewer who did not write the change accepts the new standing failure. The old one allowed a false refusal and then any delay. The new one allows no refusal, no late start at home and none beyond 10 s.
It is weaker in one way: a far newcomer can have neither video nor a reason at 3 s, which breaks P4. That is the open part of this bug.
