# A session's requests went only to the door that granted it

Ids: clients-3, clients-17, record-12, pages-1, pages-13

State: fixed

Found by: model testers (clients; record; pages)

**How it showed.** Once that door had died, `SetLayers` failed for good, `feed.py` ended a healthy stream and its standby, and the publish page said "Standing by" while it was on air.
When a door hung, an older choice of layers arrived last and won.

**Cause.** Each client used the absolute `Location`, and the page kept its last answer for ever. Requests that go to several doors had no order.

**Fix.** All three ask other doors. The page says that it does not know after 2.5 s. A choice of layers carries a `serial`, and the edge ignores one that is not above the last.
`SetLayers` no longer restarts a search for an edge: it tells the session that comes of it.

**Cost.** None.

**Tests.** `TestLayersChangeAfterTheGrantingDoorHasGone` and `TestAChoiceOfLayersThatComesLateIsIgnored` in `e2e/field`; `TestGStreamerOutlivesItsDoorAndStopsForGoodOnceReplaced` in `e2e/encoders`; one in `e2e/browser/recovery.test.js`.
