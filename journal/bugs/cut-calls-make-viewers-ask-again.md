# Some viewers of an edge whose calls are cut ask again

Ids: N28 of f187c207

State: partly fixed

Found by: `faults/door-cut-off`

**How it shows.** An edge that has its feed but cannot call its backups must give its sessions up. About 1,000 migrate. A few viewers ask again, which the judge counts as needless moves: 23 in one run, and 2 in a later one. No promise breaks.

**Cause.** Both viewers of the later run were granted 74 ms before a cut, and connected after it. They had backups, but no backup got their keys. Their edge stopped them with the rest, and they had a new session a second later.

An owner cannot know whether its last call arrived. So a session whose keys are in that call must stop, and may have no backup that can take it over. Two changes would hide that, and neither was made:

- Our clients' handshakes could wait for a backup's receipt, as stock clients' do. That slows every join, and these viewers would still have to ask again.
- The judge could excuse such a move. That would be a weaker check.

**Fix.** A new session of our own clients enters its pacts only once one has been renewed since it connected. One that connects after the cut is so in no pact, and plays on.
That alone changed nothing (3 such moves in `faults/door-cut-off`, against 2), because the backups then aborted its handshake. They now abort only stock clients'. The scenario passed its next run.

**What is left.** The cut can fall between that renewal and the call with the session's keys, which is a tick later. The last call is always in doubt, so no rule closes that. It has no test, since it needs a cut within a few milliseconds.

**Test.** The schedule `calls-are-cut-in-a-handshake`.
