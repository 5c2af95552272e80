# A full edge whose other work is heavy starves its handshakes

Ids: none

State: open

Found by: the first form of the schedule `cores-are-outrun`

**How it shows.** A newcomer is granted a session, hears nothing for a second, and asks again. It has video after a little over 3 s, and no true reason before that (P4).

**Likely cause.** That schedule had made every call between nodes twenty times as costly, so an idle edge used half of its core. The controller measures only its shards, which have priority, and fills them to about 90%.
Calls and handshakes then share what is left. This is read from the cores' figures and the viewer's record. The handshake was not traced.

**What might help.** The process's other time could count against the shards' budget, as the senders' does on a node that is an origin too. That was not tried.

**Tests.** `TestKnownIssues/busy-calls-starve-handshakes` has calls thirty times as costly, and is expected to fail. It shows in 16 seeds of 20. `cores-are-outrun` now has calls at their measured cost, and passed 30 seeds of 30.
