# A short lapse of leases put a full path's viewers out of order

State: fixed

**How it showed.** In seed 3 of `collapse-goodbyes`, 5 of 240 viewers froze for 1.6 s.

**Cause.** The goodbyes overflowed the path, so ticks waited 0.3 s for it, oldest first. The overflow also held up the renewal of the sessions' leases for a moment. Every waiting tick then ran, sent nothing, and was booked 20 ms ahead.
When the leases came back, the first viewers sent their whole backlog, and the last waited for all of that. Their frames were then up to 0.9 s old, so they gave up the group.

**Fix.** A viewer whose lease returns takes its old place in the queue, if that was over 120 ms long. In the same run, the longest wait of a frame fell to under 0.75 s. That is still near the deadline, and goodbyes on a smaller path remain a known issue.

Keeping the place while waiting did not help. Ticks that send nothing run at once, so they reached the end of the queue anyway.

**Tests.** `TestAViewerWhoseLeaseReturnsRejoinsALongQueueOnceAtItsOldPlace` in `internal/edge` covers the rule, and only the schedule covers its effect.
