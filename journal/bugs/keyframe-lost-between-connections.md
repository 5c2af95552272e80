# A keyframe that both connections waited for was shown by neither

Ids: book-4, watch-2, stamp-3

State: fixed

Found by: model testers (a record of requests; stock encoders)

**How it showed.** One encoder had a primary and a standby connection. After a loss that was not repaired, or an outage of 12 s, the picture often came back only at the second keyframe: 4.2 s with groups of 2 s, and 5.8 s if it had to be asked for.

**Cause.** The stream was vacant, so the standby went on air at the keyframe with which the primary went on. Edges dropped the standby's copy, since they had had the primary's, and that went with its publication before a viewer was sent it.

**Fix.** While the publication on air has not ended, a successor holds its keyframe for 50 ms and the round trip to its nearest child. A child reports at once when a feed that had stopped brings a keyframe. The successor then finds its own shown, and drops it.

**Tries that failed.** Waiting for the usual reports, and for the farthest child, put a takeover beside a far relay at 4.2 s, where 3.7 s is allowed.

**Cost.** A takeover from a sender that has not said goodbye comes that much later. No frame is lost by it.

**What it does not cover.** If the primary's copy trails the standby's by just that wait, to within a few milliseconds, the two can still cross. The picture then waits for one more keyframe. After a long outage the sound still waits for the keyframe.

**Zones far apart (stamp-3).** They also crossed if the origins were in zones over 50 ms apart, each with relays of its own, and the primary's zone stood for a second group.
The successor now waits half the round trip to its farthest child more, 0.3 s at most, unless its own origin asked for the keyframe in the last 2 s.
Waiting after a request too put a takeover beside a far relay at 3.87 s, where 3.7 s is allowed. So in zones that far apart, a keyframe that the standby's origin asked for still crosses as a rule, which costs the primary's zone about 3 s more. `TestAKeyframeThatAStandbyHasAskedForIsShownInZonesFarApart` was expected to fail, and passes with that wait.

**Tests.** `TestAKeyframeThatBothConnectionsWaitForIsShown` and `TestAKeyframeThatBothConnectionsWaitForIsShownInZonesFarApart` in `treesim`.

## With permits

[Permits](../permits.md) made a takeover by request 2.4 s quicker, so it now has time for the same wait as any other. The test passes.
