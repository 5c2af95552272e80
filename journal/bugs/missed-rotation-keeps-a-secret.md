# A door that missed the last step of a rotation accepted the removed secret

Ids: rehearsal-12

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** A door's machine was off while a leaked secret was removed. Once it was back, tokens of that secret played there. `check` passed, and nothing warned.

**Cause.** A node knew only its own file.

**Fix.** A node with several secrets asks the voters each second for the names of theirs. One that does not sign, and that most voters lack, admits no client until they have it. The node warns, which fails `check`.
Such a secret is either removed or not yet added everywhere, and no good token has it in either case. One that is added while the node runs is not doubted until it has signed, so quick steps cannot outrun the question.

| Option not taken | Why |
|---|---|
| Only a warning | The secret would still open the door |
| Nodes pass on the secrets that they have removed | The restart that follows a leak forgets them, and one damaged file would remove a secret everywhere |
| Refuse other nodes under that secret too | A node that was wrong could not learn better |

**Cost.** One call a second from each node to each voter, while it has several secrets. Step 3 now takes effect everywhere once most voters have had it.

**Limits.** The door accepts the secret until most voters have answered once, and voters of 0.8.0 do not answer. Its link port accepts the secret until it has the new file.

**Test.** `TestADoorThatMissesTheLastStepOfARotationRefusesTheRemovedSecret` in `internal/node`.
