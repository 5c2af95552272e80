# Making sure that one edge sends

The leases prove that two edges never both send on a session. Model testers found some thirty ways in which none did. This is the design that answers them, and what is left.

## The design

| Part | Rule | Where |
|---|---|---|
| 1 | The heir confirms a path, a seat and the streams before the owner stops | `backup/proposal.go`, `heir.go`, `handover.go` |
| 2 | Places last for life, also through ICE restarts, and one pass mends them | `backup/mend.go`, `introduce.go` |
| 3 | Calls are numbered, and news is repeated | `backup/news.go` |
| 4 | Only the present owner confirms a change, and all changes migrate | `edge/change.go`, `replacement.go`, `frontdoor/migrated.go` |
| 5 | A session is covered by the test that chooses its heir | `backup/coverage.go` |
| 6 | Every session is sent something to answer, and an edge that reaches nobody is tested by one offer at a time | `edge/liveness.go`, `migration.go`, `reach.go` |

## The checks

`expectLiveness` in `internal/sim/liveness_test.go` waits 35 s, requires that every session is served and covered, and then drains or kills an edge. Most `outlive-` schedules end with it.
In `outlive-overlaps`, two edges fail or drain within 4 s, while viewers join, restart ICE and renew their tokens. It found two bugs that no script had shown, in its first 80 seeds.
With those fixed, 999 of 1,000 seeds passed. In the other, an heir was cut off as it was handed a session. The simulation has no NAT, and its client keeps a session without consent.

The exhaustive check in `edge/lease` lets an owner hand over, and an edge be recalled, at any moment. With two late or lost calls and two recalls, none of 117,895 states is unsafe.
It also finds that a transfer cannot be taken back, and that its late copy must be ignored. Proposals and the numbers of calls are not in the model, since they give no right to send.

## What remains

| Case | Why |
|---|---|
| [An edge fails within a few ticks of getting a session](bugs/edge-and-first-backup-fail-together.md) | The fix needs a hold that is in two pacts at once |
| [An edge fails as its sessions change their panel](bugs/new-panel-uncovers-sessions.md) | Likewise |
| [Firefox selects no lower edge](bugs/interim-edge-gets-no-feedback.md) | No way is known without more open ports |
| [Half of a fleet dies](bugs/tied-panel-elects-no-backup.md), or [one of two zones](bugs/a-lost-zone-is-not-covered.md), or [a backup with most arbiters](bugs/backup-and-arbiter-fail-together.md) | The rest cannot tell that from a cut |
| [An edge dies in a handshake](bugs/edge-dies-in-a-handshake.md) of a passive client, or beside a backup that is cut off | Not tried |
| [A young session is not counted](bugs/young-session-is-not-counted.md) at a death | Not tried |

## Real clients

`e2e/migration` has failed twice, both times on cores that other tests were using. Chromium and Firefox froze in a drain, and GStreamer's audio stopped for 1.2 s. Neither was traced, and neither came back on eight cores of its own.
In the second, Firefox lost 1.7 s of audio after an ICE restart. Its backups then still had its old paths, which may have been the cause, and which they now drop.
