# A restart of the only origin brought an older message back as the latest

Ids: book4-6 of bee984ae

State: fixed

Found by: a model tester of the core, which checked clients' records against the promises

**How it showed.** One door confirmed `1-0`, and another `2-0`. After a restart of the second door and the origin, every joiner got `1-0`.

**Cause.** A door kept its own last post for 50 s, although the origin kept telling it of a later one.

**Fix.** A node drops its hint as soon as an origin has a higher serial number.

**Cost.** None.

**Test.** `TestAHintIsDroppedOnceAnOriginHasALaterMessage` in `timed`.
