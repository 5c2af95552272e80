# Revoking `ann#1234` threw out `ann`

Ids: state-12 of f187c207

State: fixed

Found by: a model tester (state)

**How it showed.** The command succeeded, and the wrong viewer lost her session.

**Cause.** An argument was read as a line of the file, where a note begins at `#`, and commas and quotes are trimmed.

**Fix.** An argument that holds no token must be wholly a name, bare or in double quotes.

**Cost.** `revoke ann, bob` is now refused.

**Test.** `TestRevokeRefusesWhatANodeWouldNotObey` in `control/token`.
