# A line that waits for room costs its viewer every stream at a failover

State: open

Ids: terms-4 of 81286ced

Found by: a model tester of recent fixes, on real processes

**How it shows.** Three edges have `--max-mbit 12`, and 20 viewers each of a thin stream. Those of the first add a camera of 1.5 Mbit/s. Four get it, and sixteen hear `full` and play on. That edge is then killed or drained.
Ten viewers have no picture at all from then on, and hear `full` again and again, although their first stream fits. That showed in 5 runs of 5, and never without the added stream. 46529776 refused no `PATCH`, and lost as many.

**Cause.** `Sender.Snapshot` does not carry a line's hold, so a backup opens it without asking, and the first sessions take all the room. The rest make an offer that names both streams, and an edge grants an offer whole or not at all.

**Not tried.** Carrying the hold in the snapshot, and granting a mover's offer with the lines held that it has not played.

**Test.** `TestKnownIssues/a-held-line-costs-a-mover-its-stream` is expected to fail. It failed 4 seeds of 4, and none without the added stream.
