# A mistyped key for the priority counted as none

Ids: clients-13, pages-14, access-10

State: fixed

Found by: a model tester (clients, pages), who showed the same in our clients

**How it showed.** `?Priority=-1`, `?priorty=-1` and `?origin=a?priority=-1` published with no priority, which replaces the sender on air. `/streams` ignored a malformed query.

**Cause.** A door checked the value, and ignored every key that it did not know.

**Fix.** An offer with no `priority` is refused if a key resembles that word, or a value holds `priority=`.

**Not taken.** Refusing every unknown key, which would break encoders and proxies that add their own.

**Cost.** A key of another's that has `prio` in it is refused too.

**Test.** `TestRefusalsGiveTheirReasonToAnyPageAndCostNoSeat` in `node`.

**A second look.** A later test from outside had `property=`, `minority=`, `prior=` and `utm_priority=` refused. Now only `prio`, and a key that is one slip from `priority`, are. A key with two slips counts as none again. `TestOnlyAKeyThatIsOneSlipFromPriorityIsRefused` in `control/frontdoor`.
