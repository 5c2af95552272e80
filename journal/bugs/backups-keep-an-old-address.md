# Backups kept a viewer's old address

Ids: book4-1, book4-2

State: fixed
Found by: a model tester who checked its record of clients against the promises

**How it showed.** A NAT gave viewers a new address, and their edge followed. For 30 s they counted as covered, but a drain or a death of that edge left 8 of 8 stock viewers dark.
After an ICE restart on a new port, an edge that crashed and came back was no backup for 6 s.

**Cause.** A client does not check its backups again when its address changes, and the owner told them only with its next lease, up to 30 s later. A standby did nothing with that address.
An edge that came back first tried only the address that was remembered for it.

**Fix.** The owner sends a lease within 0.2 s of a change of path. A standby then checks the new address and its old paths, and closes after 4 s without an answer, so that the session no longer counts as covered.
A recall includes the viewer's present address from its first try. It stops at a takeover, whose ICE role it would contradict.

**Cost.** A few checks from each backup for each change of address.

**The limit that remains.** A NAT that filters lets no backup through to the new address until the client restarts ICE. Such a session counts as covered for about 5 s more.

**Tests.** `migrate-from-a-new-address`, `migrate-back-from-a-new-address` and `a-new-address-bars-the-backups` in `internal/sim` each failed 20 of 20 seeds without the fix, and pass 40 with it.
