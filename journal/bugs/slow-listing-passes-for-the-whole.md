# A slow listing let one packager's part pass for the whole recording

State: fixed
Found by: a model tester, on real processes (vault-5)

**How it showed.** Two packagers shared a prefix. The one with a hole had a store that took 1.2 s for a request. It overwrote the whole playlists with its own, and announced the hole.

**Cause.** The end of a recording used a replay's listing, which gives up after 2 s, dropped what it had fetched, and hid the error.

**Fix.** Playlists, announcements and the clearing of the spool need a whole and fresh listing. A replay's listing goes on in the background, so a later replay gets its result.

**Cost.** `recording.ready` waits while listings fail.

**Test.** `TestNoWriteMakesAStoreSayLess`.
