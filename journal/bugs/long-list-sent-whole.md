# A node that returned read the whole list again

Ids: state-16 of f187c207

State: fixed

Found by: a model tester (state)

**How it showed.** With 99,000 entries, an edge obeyed 8 to 9 s after it reached the voters, and not within 4 s.

**Cause.** Its place in a voter's list holds for one process. After the voters had restarted it read everything, the newest entry last, and the voter sorted the list for each page.

**Fix.** The list keeps its changes in order. After one full page the reader sends digests of 4,096 parts, and gets only the parts that differ. The same case then took 0.1 s.

**Cost.** 36 KB more in each further query of a long fetch.

**Test.** The schedule `revocations-long-list` in `sim`.
