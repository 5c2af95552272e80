# A heavy feed starved a crowded edge

State: fixed

Found by: `scenarios/bench/origin.sh 128 4`

**How it showed.** Edges of one shard, each with 128 streams of 8 Mbit/s, got about 50,000 of 125,000 chunks a second once they had some dozens of viewers. Each used 0.84 cores.

**Cause.** A shard with over 32 sessions reads the edge's feed between its naps, to save wake-ups. It reads 512 datagrams at most each time, and has its viewers to serve on the same thread.

**Fix.** Above 20,000 datagrams a second, the feed stays on its own goroutine. The feed of the headline's four streams is a fifth of that.

In three alternating runs on 32 cores, 0.2, 100 and 100% of viewers were clean before, and 100% in all three after. The failed run also had the slowest host, so that does not isolate the gain.
On 16 saturated cores the script fails either way. Viewers got 0.84 Gbit/s at 20 s with the fix, and 0.09 without, in one run each.

**Test.** `TestShardsLeaveAHeavyFeedToTheNodesOwnGoroutine` in `internal/cascade`.
