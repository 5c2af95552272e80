# A full edge whose other work is heavy starves its handshakes

Ids: none

State: open

Found by: the first form of the schedule `cores-are-outrun`

**How it shows.** A newcomer is granted a session, hears nothing for a second, and asks again. It has video after a little over 3 s, and no true reason before that (P4).

**Likely cause.** That schedule had made every call between nodes twenty times as costly, so an idle edge used half of its core. The controller measures only its shards, which have priority, and fills them to about 90%.
Calls and handshakes then share what is left. This is read from the cores' figures and the viewer's record. The handshake was not traced.

**What was tried.** The process's other time could count against the shards' budget. As a bound on what that gains, 70% of every core was counted as taken. 5 seeds of 10 still failed, where 8 did without it.
So the shards are not the whole cause. The idle edges of that schedule use 60 to 78% of their cores, and the calls about backups grow with every join. A cure must slow those calls while joins wait, or stop granting sessions sooner.
In a traced seed, the edge's media port had not answered a granted viewer within 1.3 s, which is before any flight.

**One part is fixed.** `collapse-kill-one` failed 11 seeds of 40 on P5. An edge had granted 90 offers in 0.3 s, and then answered only 50 to 70 flights a second, since its door went on taking connections. Some handshakes took 2.8 s.
A connection's turn is short, and the work of its request comes afterwards, outside the queue. New connections now wait while the first join in the queue is 0.6 s old. None of the 40 seeds then failed. The schedule below still fails 15 of 20.

**Tests.** `TestConnectionsWaitForAHandshakeThatIsOverdue`. `TestKnownIssues/busy-calls-starve-handshakes` has calls thirty times as costly, and is expected to fail. It shows in 16 seeds of 20. `cores-are-outrun` now has calls at their measured cost, and passed 30 seeds of 30.
