# After 8,192 past streams, new ones never went on air

Ids: cascade-5 of f187c207

State: fixed

Found by: a model tester of the tree

**How it showed.** After 8,300 streams had come and gone, 31 senders connected, and none was on air 27 s later.

**Cause.** A full catalog forgot the record with the oldest position, and a stream that is yet to start has none. At a relay, each ask or claim evicted the one before, so the origin never had its answer.

**Fix.** A record is dated by its last use as well. One that is pinned, or was used in the last 5 s, is never forgotten: the catalog grows instead. What a child merely remembers displaces only an idler record.

**Cost.** None was measured. A catalog can exceed 8,192 records if more streams than that are in use within 5 s.

**Tests.** `TestNewStreamsStartWhenTheCatalogsAreFull` in `sim/treesim`, which draws catalogs of 2 to 21 records.
