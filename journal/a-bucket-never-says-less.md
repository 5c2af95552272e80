# A bucket never says less

**Problem.** Testers overwrote a whole recording with a part of it in four ways: a restored spool, a late write, a slow listing and a damaged file. A review found a fifth, a proxy's 404. The rule is now that no write, whenever it lands, makes the bucket say less, and that no failed read counts as absence. `upload.go` keeps the first half for media and journals, and `conclude.go` for playlists.

| Option for journals | Verdict |
|---|---|
| `If-Match` | No. Some stores ignore it, and nothing shows that they do |
| Compare sizes before announcing and clearing | Kept as a second guard. Alone, it leaves the bucket short until then, and for good if the disk goes |
| A new object for each upload | No. That is 720 objects an hour to list, and 0.8.0 would fetch them all |
| A sealed copy when the journal closes | Kept, since a proxy that repeats a request can hide a failure. Alone, it leaves an open journal unguarded |
| **Replace a name only while every write to it has been confirmed** | Chosen. A late write then lands on a name that nobody relies on. The client must not repeat such a request by itself |

0.8.0 takes the copies for journals of their own, and drops the segments that they share.

**Playlists** have fixed names, so they cannot be guarded like that. They are derived, and are compared with the bucket's at growing intervals for an hour after the end. A write that is later than that, or that lands after the spool is lost, stays until the stream's next take. `export` and replays do not read them.

**A wrong guess.** I first had the folder's writer store the hole for a lost segment. That reached the bucket a round after the journal which names the segment, and a reader meanwhile took the missing file for a lifecycle rule's work, and dropped good segments beside it. The seeded test found that at seed 149. The hole now goes first, as a journal of its own, and needs no room on the disk.

**The test.** `TestNoWriteMakesAStoreSayLess` gives one or two packagers slow, failing and late writes, restored spools and damaged files. It passed 300 seeds.
