# On a path shaped by a token bucket, a full edge never settles

Ids: crowd-2

State: open

Found by: a model tester (the fixes to doors and crowds)

**How it showed.** One edge without `--max-mbit`, behind `tbf rate 20mbit burst 600k`. 52 viewers played, and 120 more kept asking. From 15 to 50 s after they came, the edge shed 13 times,
and 27 of the 52 froze for over 1 s. 9424c1c shed 9 times. With `burst 30k` or `--max-mbit 20` it shed none.

**Cause, by reading.** A burst passes at the bucket's peak rate, and one interval of that raises the path's best rate (`read` in `internal/edge/overload/path.go`).
Each shed refills the bucket, so the next probe passes too.

**No fix was tried,** for lack of time. A rate might count only once it has held for longer than a bucket lasts, which would slow every recovery.

**Test.** `a-shaped-path-never-settles` in the simulation, expected to fail. In four seeds, 47 to 96 of 172 viewers were seated and sent away long after the crowd came. Without the bucket the same seeds pass.
