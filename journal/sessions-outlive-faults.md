# Making sure that one edge sends

The leases prove that two edges never both send on a session. Model testers found some twenty ways in which none did. This is the design that answers them, and what is left of it.

## The check

`expectLiveness` in `internal/sim/liveness_test.go` waits 35 s, requires that every session is served and covered, and then drains or kills an edge. The `outlive-` schedules use it.

## The design

| Part | Rule | Where | State |
|---|---|---|---|
| 1 | The heir confirms a seat, a path and the streams before the owner stops | `backup/proposal.go`, `heir.go`, `handover.go` | Built, but a transfer cannot be taken back |
| 2 | Places last for life, and one pass mends them | `backup/mend.go`, `introduce.go` | Built |
| 3 | Calls are numbered, and news is repeated | `backup/news.go` | Built |
| 4 | Only the present owner confirms a change, and all changes migrate | `edge/change.go`, `frontdoor/migrated.go` | Built, except for `replaces=` |
| 5 | `covered` is one predicate | | Not begun |
| 6 | Every session is sent something to answer, and an edge that reaches nobody stays in doubt | `edge/liveness.go`, `migration.go` | Built, except for the doubt |

`edge/lease` and its exhaustive check are unchanged. A proposal gives no right to send, so it cannot break them.

## What remains

All ids are of f187c207. None of these fixes has been tried. Those marked * have no expected-failure test yet.

| Case | Proposed fix |
|---|---|
| The heir dies in the few ticks between its verdict and the transfer* | Winning the pact does not show that the heir never accepted, and an heir that has accepted is bound by no lease. So the transfer must first put the heir under a lease from the old owner, in a pact whose panel both know. Model that in `edge/lease` before building it |
| history-25, night-9: newcomers go to an unreached edge | Let the doubt lapse for one offer only. If a backup has heard a stock client for over a second and its handshake has not begun, have the backup abort it. Count such sessions |
| state-11: full backups count as cover | Count for each peer the sessions that it could take, and bound that by the room that `lineup.takes` reads. First measure how low that room is on an unmeasured path |
| night-3, history-13, history-14: only a lower place is left | Do not count it as cover. No way is known to make Firefox or Pion select it |
| ledger-1: a backup lacks one of the streams* | A drain now waits 8 s for that backup, but `findHeir` does not ask the next. It should. After a death, a stock session that lacks a stream needs a hand-over that takes only `Ready` |
| history-24, leads-6, ledger-2: a tied panel | Seat an odd number of voters, or let origins break ties. Both sides count the votes, so change the panel and not `Tally.Winner` |
| migrate-16, migrate-11: the heir picks the wrong layer* | Put each stream's layer into `backup.Stream`. Begin there after a hand-over, and never rise above it in the interim |
| migrate-9: a replaced session outlives a migration* | Put its deadline and partner into `backup.State`. The two may be at different edges by then |
| history-22: a false `edge-failed` in the session log* | Write that line only once the pact's winner is known |
| history-10, history-11, history-15, history-17, history-18, history-19 | See their files in `bugs/` |

The check itself lacks ICE restarts, renewals, overlapping faults and a NAT, and only the `outlive-` schedules end with it.
The change's cost under load has not been measured. Nor has the delay, for clients other than Pion, of an answer that lists an edge which is away.

## Before this is released

- `e2e/migration` failed two tests in its only run, on four cores that simulations were also using. In a drain, Chromium froze for 1.6 s and Firefox for 1.1 s, and a backup logged a takeover 0.55 s into that drain.
  After a kill, GStreamer's audio stopped for 1.2 s. A stalled process would explain both, but neither has been traced.
- Each of three full runs of the schedules failed one seed: `even-out` 59, `medley` 59, and then `twin-leaves` 12. The first two look like the known issues `a-hand-over-stalls` and `a-rush-during-a-fault-is-misled`. They passed after later changes that were not aimed at them, and their rates have not been compared.
- The three new expected failures and the changed `twin-leaves` have not been run.
- `outlive-an-unreached-backup`, `migrate-under-requests`, `migrate-before-an-ice-restart` and `TestALateCallIsIgnoredAndLostNewsIsRepeated` pass, but have not been seen to fail without their fixes.
