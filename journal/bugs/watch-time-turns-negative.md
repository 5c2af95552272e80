# Watch time turns negative

State: fixed

Found by: a model tester of earlier leads

**How it showed.** In a unit test with 400,000 viewers, a broadcast's watch time was minus 9 billion seconds after 6.5 hours. One edge with 5,000 viewers gets there in 21 days.

**Cause.** The sum was a `time.Duration`, which holds 292 years.

**Fix.** Watch time and frozen time also count how often they have wrapped around. Counting milliseconds would be simpler, but nodes of 0.7.0 read the same fields as nanoseconds.

**Cost.** Two bytes in each count.

**Test.** `TestWatchTimeHoldsALargeAudienceForADay`.
