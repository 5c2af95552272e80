# A restored spool overwrote the bucket's playlists with shorter ones

State: fixed
Found by: a model tester, on real processes (vault-2, ledger-7)

**How it showed.** A packager's state directory was put back from a copy made during the event. The bucket's playlists and the replay then lacked 811 of 1,052 pictures, and `recording.ready` said 8.6 s of 35.

**Cause.** A journal in the spool hid the bucket's, even if that was longer.

**Fix.** Of a journal's copies, the longest counts, wherever it is. See [the decision](../a-bucket-never-says-less.md).

**Cost.** None was measured.

**Test.** `TestNoWriteMakesAStoreSayLess`.
