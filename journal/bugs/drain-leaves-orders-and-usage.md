# A drain left orders, usage and segments in memory behind

State: fixed
Found by: a model tester, on real processes (restore-1), and a reading of the code

**How it showed.** A packager's disk was full for a whole take. `drain` exited with 0, the restart lost the take, and no hole was stored. By the code, a drain also handed over no orders, ignored whether its usage was saved, and said "drained" after its counts had been refused.

**Cause.** A node's report counted only a bucket's spool, and `drain` waited only until the node was empty. The stamp in `.lock` went on while nothing could be written, so the next run excused that time.

**Fix.** Segments that are held up in memory count as unfinished, and stop the stamp. A node is drained only once another has saved its orders and usage and taken its counts, and it keeps trying. `drain` waits for that. SIGTERM still ends a node after one try, with a warning.

**Cost.** A drain does not end while no other node can save. A last node has nobody to give to, and keeps all on its disk.

**Tests.** `TestWhatWaitsInMemoryIsUnfinishedAndTheNextRunAnswersForIt`, `TestAnOrderOutlastsTheDrainAndTheDiskOfTheOnlyOrigin` and `TestANodeIsNotDrainedWhileNobodyHasTakenWhatItKeeps`.
