# A nearly empty edge that stopped hearing its viewers kept them for 7 s

Ids: K27

State: fixed

Found by: audit.md and docs/promises.md

**How it showed.** An edge was cut from its only viewer just after that had joined, and went on sending for 7 s. The viewer moved too late for P5, in 50 seeds of 50.

**Cause.** A viewer that had yet to send three reports was taken for one that may never send any. And an edge doubts itself only after losing five viewers, so with fewer it waited for 20 missing reports.

**Fix.** A browser, our own client and any viewer that has reported once are known to answer, and are sent nothing more after 2 s of silence. Nor is any viewer that has been silent that long while no other was heard.

**Cost.** The only viewer of an edge moves if nothing of its own arrives for 2 s. Another client that is cut off before its first report still has 7 s.

**Test.** `deaf-when-nearly-empty` in `internal/sim`, which passed 200 seeds. K27's other half, a large edge's death with a slow join, is in joins-at-a-slow-core.md.
