# A proxy's 404 counted as the store's word that an object is gone

State: fixed
Found by: a review of S3's rules, confirmed with MinIO (S4)

**How it showed.** After one plain 404 on a journal, `export` wrote 22 s of 28, named no hole, and exited with 0.

**Cause.** The store's client makes up the code `NoSuchKey` for any 404 without XML, and so for every `HEAD`.

**Fix.** Only the store's XML proves absence, so a `HEAD` that gets 404 is confirmed with a `GET`. A journal that is shorter than it was listed is an error too.

**Cost.** One more request for each object that is missing.

**Test.** `TestA404ThatIsNotTheStoresMakesNothingMissing`.
