# Recordings in object storage

**Problem.** Operators keep recordings in S3, and had to run `export` and rclone by hand, with no word of when a recording was whole. The recorder's folder is careful about crashes, backups and other programs, and none of that was to be written twice.

| Option | Verdict |
|---|---|
| Write to the store in place of the disk | No. Journals are appended to, and an outage would last only as long as 512 MB of memory |
| Copy the folder, and keep it | No. The disk would have to hold everything, and a new packager could replay nothing |
| Download the store's journals into the spool | No. The copier could not tell them from its own, and an old copy could replace a longer one |
| **The recording is the union of the spool and the store's journals, which stay in memory** | Chosen. The format is a union already |

**The order.** Segments go first, then the journal that names them, and only then do they leave the spool. So whatever a journal in the store names is there, and the spool itself is the list of what is yet to go. A restart sends the last few segments again. A journal is sent whole, so with a store a new one begins every 10 minutes, where it was an hour.

**The writer never waits for the store.** It needs the initialisation sections of older takes for the index, so those are fetched with their journals. While a stream is being written the store is listed only once, or another packager's takes would renumber a replay that is under way. Until that listing, a replay is `unavailable`: the spool alone might pass for the whole.

**The webhook.** The packager keeps the event, as the absence of a mark in the spool, and an origin makes each attempt. So packagers need no `--webhook`, and the receiver's `Retry-After` holds. The manual has told receivers to take a stream's state from the event with the latest timestamp. The event is therefore dated by the recording's end, and cannot hide a later start.

**Left out.** Instance roles, which could not be tested here. `--record-for`, which would need every object's age. Reading ahead in `export`, which takes a round trip to the store for each segment.

**A wrong guess.** I took a folder that only the store has for one that the writer could simply add to. It synced a directory that did not exist, for ever. `TestARecordingIsAnnouncedOnceAndThenLivesInTheStoreAlone` found that.

**Timed once,** against SeaweedFS on loopback, with both on three cores of a busy Xeon (family 6, model 207). Three hours in 10,800 small segments, 52 MB in all, left the spool in 21 s, as after an outage. A packager with an empty spool opened that recording in 0.47 s, and `export` read it in 12 s.
