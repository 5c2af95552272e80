# A backup refused a session whose partner held its last seat

Ids: book4-3

State: fixed
Found by: a model tester who checked its record of clients against the promises

**How it showed.** Ten stock viewers were in a `replaces=` overlap, and their backup had ten free seats. When their edge was killed or drained, up to four of the new sessions were ended.

**Cause.** The backup, and in a drain the owner too, asked for a free seat before they looked for the partner's.

**Fix.** A session whose partner holds a seat at the backup needs no other. In a drain, the owner proposes such a session to full backups too for 4.5 s, and names the partner.

**Cost.** A drain without room ends such a session a few seconds later.

**Test.** `TestBothSessionsOfASeatMigrateToABackupsLastSeat` in `internal/node`, whose two cases failed without the fix.
