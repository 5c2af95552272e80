# A store that lost its disk spoiled the rest of a live recording

State: fixed

Found by: a model tester, on real processes with SeaweedFS

**How it showed.** The store came back empty 16 s into a stream, which ran for 16 s more. `recording.ready` gave 21.56 s, `export` found no recording, and `status` warned of nothing.

**Cause.** The initialisation sections are sent once for each journal, so the later segments had none. The event's length came from the journals.

**Fix.** Until a recording is announced, each round asks the store for one such section. If it has gone, the spool sends all that it still holds again, and counts a loss, of which `status` warns. The recording then begins with what the store has, as a folder on a disk does once it has been removed. The event and the plain playlists follow a fresh look at the store.

**Test.** `TestARecordingGoesOnInAStoreThatHasLostItsStart`.
