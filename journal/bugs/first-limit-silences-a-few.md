# When a link narrows, the first limit silences a few viewers

State: open

Found by: `narrows-under-a-few`

**How it showed.** A link without a stated rate narrows to under half of its load. A few of its 30 to 48 viewers then hear nothing for over 0.6 s, and make a new offer. In the traced seed the offer was given up when video came back.
That happened in 8 of 60 seeds, and in 3 of 60 on 14c28157, so it may have got worse. CI's three seeds pass by their draw.

**Cause.** The link drops the viewer's packets for the last 0.1 s before the edge finds the limit. Under that first limit, the traced viewer was then not served for 440 ms. Heartbeats leave only in a viewer's tick, so they waited too.

**Not tried.** Sending a heartbeat ahead of the throttle to a viewer whose tick is overdue.

**Test.** `TestKnownIssues/a-first-limit-silences-a-few` is expected to fail.
