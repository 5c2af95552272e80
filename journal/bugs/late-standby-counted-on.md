# A standby that was too far behind to go on air passed for a good one

Ids: shift-4

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** A standby's uplink became a tenth too narrow, and queued. A minute later `status` had no warning, `drain` of the primary's origin gave none, and the stream went dark.

**Cause.** Only the cascade was told that a sender is behind (stale-frames-taken-for-live.md).

**Fix.** A sender that is off the air has the warning `behind` while its frames are withheld, or its reports come over 2.5 s late. It then counts as slow to start, so `drain` warns and the count of standbys leaves it out. Nor does it keep a partner with `apart` from its origin.

**Cost.** None. Such a sender still does not go on air; that is the known issue of the other file. Without sender reports the warning lapses 1.5 s after each withheld frame.

**Tests.** `TestAStandbyWhoseUplinkQueuesIsNotCountedOn` in `origin`, seen to fail. The case that first showed it now has the warning in `status`, in `drain` and in the alerts.
