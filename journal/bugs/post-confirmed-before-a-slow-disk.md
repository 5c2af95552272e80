# A post was confirmed before any disk had it

State: fixed

Found by: a model tester, by reading

**How it showed.** In a fleet of several nodes, the origin on air waited only 0.2 s for its disk, and the other holders did not wait for theirs. With slow disks, or a failed one at that origin, a power cut of every node just after the 204 lost the message. The one before it became the latest.

**Fix.** The origin waits 1.5 s in every fleet, as a lone node did. If its write fails or is still not done, it marks the copy, and the other origins and the keepers wait up to 0.2 s for their own disks before they answer.
The next frame takes the message whatever the disk does, so only the answer is later. A disk that hangs delays the posts of its first 1.5 s, and no later one.

**What no design removes.** A lone node whose disk has failed or hangs still confirms posts. To lose one, it must then crash too. A disk that fails just after the write loses the same message, so refusing would add no guarantee, and it would stop a back end that repeats each post until it has 204.

**Tests.** `TestAPostWaitsForASlowDisk` and `TestAnotherOriginWritesAPostIfTheDiskOfTheOneOnAirFailsOrHangs`.
