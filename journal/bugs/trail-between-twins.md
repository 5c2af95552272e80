# A gateway's own two sessions skipped a trail

Ids: gateway-7 of f187c207

State: fixed

Found by: a model tester (gateway)

**How it showed.** With `--trail 4s`, an origin's death stopped the video for 6.1 s.

**Cause.** Nothing told the origins that the two sessions get each frame at the same moment.

**Fix.** They share a name in `twins=`. The same fault now stops the video for 2.1 s.

**Cost.** One more key in the WHIP URL, and one more field on links.

**Tests.** `TestTwinsSkipNoTrailBetweenThem`.
