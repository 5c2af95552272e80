# A site's keys admitted tokens that were meant for anybody

State: fixed

Ids: S1 and S12 of 46529776

Found by: a model's reading of the specifications

**How it showed.** With `--token-keys` alone, a token with another project's `aud` passed. Some providers sign for all projects with one set of keys, so a stranger could sign tickets. A token with an unknown `crit` header passed too.

**Cause.** `aud` was checked only against a flag that was set, and `crit` not at all.

**Fix.** A token that the site's keys have signed is refused if it has an `aud` and the door has no `--token-audience`. The refusal names that flag. Any `crit` is refused.
A token under the fleet's own keys may still have any `aud` while the flag is unset, since no stranger has those keys.

**Cost.** A site whose tokens have `aud` must set the flag before it upgrades.

**Test.** `TestATokenThatIsMeantForSomethingUnknownIsRefusedWithTheRemedy` in `internal/node`.
