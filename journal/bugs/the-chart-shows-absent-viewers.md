# The chart shows viewers while there are none

State: fixed

Found by: a model tester of the pages (web-16)

**How it showed.** Six viewers left for 20 s and returned, and the fleet page drew a flat line at 6. After the last viewer, the line mostly ended above 0.

**Cause.** A trend has no points while nobody watches, and a step keeps its highest count. The page joined the points on both sides of a gap.

**Fix.** The trend that is served has zeros at both ends of each gap, and after the last viewer. They are not stored, since idle hours would then use up the event's resolution.

**Cost.** A time in which no origin counted shows as 0 too.

**Test.** `TestTheTrendFallsToZeroAfterTheLastViewer` and `TestTheChartIsAtZeroWhileNobodyWatches`.
