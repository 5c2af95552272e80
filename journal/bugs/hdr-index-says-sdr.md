# An HDR stream's index called it SDR

State: fixed
Found by: a model tester, on real processes (reports-9)

**How it showed.** The index of a PQ stream had no `VIDEO-RANGE`.

**Cause.** Nothing read the transfer function.

**Fix.** The index states `PQ` or `HLG` for all three codecs. **Cost:** none.

**Test.** `TestAnIndexStatesTheRangeOfHDRVideo`.
