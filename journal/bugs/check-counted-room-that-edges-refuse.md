# `check --viewers` counted room that the edges did not give

Ids: rehearsal-1

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** `check --viewers 50` passed, and with every edge up 24 to 29 of the 50 were refused as `full`.

**Cause.** It had a model of its own: an edge's link over the video bitrate of one stream's lowest layer. That left out the best layer, packets, audio, headers, other streams and the reserve.

**Fix.** Each edge is asked. It prices the senders' tracks by its own tariff, and reads its room from the marks that it admits by. [The decision](../tools-ask-the-edges.md) has the numbers.

**Cost.** The figure is 7 to 17% under what then got in, and lower still for viewers who take thumbnails. An edge of 0.8.0 cannot answer. At first it counted as no room, and a model tester found that `check` then failed a fleet with 3,000 free seats during an upgrade (drains-1). Its seats now count, with advice that they may be too many.
An origin of 0.8.0 reports no audio or packet rates, so `check` passed 130 viewers of whom 42 fitted (drains-3). With several releases it now says that the room is not known, but its exit code is still by that count.

**Test.** `TestACheckCountsTheViewersThatTheEdgesThenAdmit` in `internal/node`.
