# Export failed while a late segment outlasted a lifecycle rule

State: partly fixed

Found by: a model tester of new fixes, on real processes (takes-7). Release 0.8.0 has it too.

**How it showed.** One of two packagers was killed, and uploaded its last segments 9 s late. Once a rule had deleted the segments around those, `export` failed with "file does not exist" until they had gone too.

**Cause.** `countDeleted` took the deleted segments for a prefix of the recording, so the late one ended its search.

**Fix.** Once a rule has deleted anything, the search looks through the next 30 s too, and goes on from any segment that has gone there.

**A wrong first version.** It took segments that a spool had lost for the work of a rule. Two such losses near a recording's start then hid the good segments between them, which `TestNoWriteMakesAStoreSayLess` caught. Lost segments are now left out of the search.

**Cost.** Up to 30 s that are older than a deleted segment count as deleted. A recording that a rule has begun on takes about 30 more requests for each rendition, once a minute while it is replayed.

**Second fix.** Late segments that began the recording still made an export fail. The search now also looks 10, 20 and 30 s in, and goes on from there if a run of 10 s has gone. That takes six more requests for each rendition of a whole recording, once a minute while it is replayed.

**That fix hid a loss** (posts-3, by a model tester). With 12 s of one layer deleted near the start, `export` left out all before them, named no hole and exited 0. A start that is still there is now passed over only if every rendition has lost something. If all have lost 10 s there, that still reads as a rule's work.

**A second reading** found no fault in the first two versions, beyond their stated cost: once a recording's first segment has gone, a lone missing file in the next 30 s hides what lies between.

**What remains.** Late segments that come to 30 s still make an export fail until the rule has taken them. Passing over more would let a run that was deleted by mistake hide all that is before it, where the export now fails and names the file. The times at which the store got the objects could tell the two apart, which was not tried.

**Tests.** `TestALateUploadThatOutlastsARuleIsPassedOver`, `TestALateUploadOfARecordingsStartIsPassedOver` and `TestALossInOneRenditionIsNotTakenForARulesWork` pass. `TestALongLateUploadIsPassedOver` is expected to fail.
