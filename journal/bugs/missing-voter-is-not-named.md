# A fleet that lacks a voter refuses tokens, and its log says nothing

State: fixed

Found by: a model tester

**How it showed.** Two of a new fleet's three voters ran. Every token was refused, as [designed](../fleet-revocations.md#leases), but the log had no line on it, and neither the refusal nor `revoke` gave a remedy.
`status` did, but told an operator who had only `--join` to change `--voters`. It also blamed missing voters when none was missing, and an admin listener that needs a token refuses it.
`drain` gave no warning of a restart that would leave a node so.

**Cause.** The warning was made only for `status`, and from gossip in place of the calls that decide.

**Fix.** One clause names the voters that the last reading lacked, and the flag that lists them. The log, `status` and `revoke` all have it. The public refusal points to the log, since it must give no private address.
A drain's risks ask the code that decides a start whether the voters who run now would do.

The admin listener's `/readyz` stays 200 with `refuses_tokens`, for [the earlier reason](ready-while-refusing-tokens.md).

**Tests.** `TestANewFleetThatLacksAVoterNamesItEverywhereAndServesOnceItHasRun` and `TestADrainWarnsOfARestartThatWouldCloseADoor`.
