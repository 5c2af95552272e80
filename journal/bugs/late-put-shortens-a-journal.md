# A late write shortened a journal in the bucket for good

State: fixed
Found by: a model tester, on real processes (vault-6), and a review of S3's rules (S2)

**How it showed.** The store completed one upload of a journal 25 s late. `recording.ready` said 24 s and no hole, and `export` gave 2 s.

A backup that was copied into the bucket did the same (restore-11).

**Cause.** One name was written again and again, also after a write whose outcome was unknown.

**Fix.** A name is replaced only while every write to it has been confirmed, and a journal that has stopped growing gets a sealed copy. Playlists are compared again for an hour. See [the decision](../a-bucket-never-says-less.md).

**Cost.** Each journal takes two objects, and one more for each failed write. An ended recording costs about 25 listings in its first hour, each with about 15 small reads.

**Tests.** `TestNoWriteMakesAStoreSayLess`, `TestARecordingOutlastsTheReturnOfEveryObjectToItsFirstVersion` and `TestAJournalIsSentInASingleRequest`.
