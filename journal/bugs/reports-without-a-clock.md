# A moved viewer's timestamps went back by hours

Ids: ledger-1 (the second of that name)

State: fixed

Found by: a model tester (record)

**How it showed.** A stream changed publication as a split healed, and the edge left out the new one's first frames. Go viewers whose edge died just after that asked with an `after=` that was hours off.
The next edge took it for a lost timeline, so their video timestamps stepped back by 6.6 hours, and the sound's forward. The pictures stayed in order.

**Cause.** A publication's clock is set by its first frame. Until then the edge's sender reports carried the process's uptime as their RTP time. The Go client ties its sound to the picture's clock by those reports,
and makes its `after=` from the sound while no picture comes.

**Fix.** Such a publication has no live stamp, so its reports say zero, as they do while there is no sender. The client already leaves those out.

**Cost.** None.

**Test.** `TestAPublicationWithNoFrameYetHasNoLiveStamp` in `edge/cache`, which fails without the fix.
