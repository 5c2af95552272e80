# An edge that cannot measure a migrated viewer's link picks the wrong layer

State: fixed

Found by: a model tester of migration

| Find of f187c207 | How it showed | Fix | Schedule |
|---|---|---|---|
| migrate-11 | A drain put viewers without transport-cc on the lowest layer for a group | A hand-over passes on the rate that the link was taken to carry | `hand-over-unmeasured` |
| migrate-16 | An interim edge sent 2.5 Mbit/s into a link of 1.5, and no frame could be decoded | Each lease has the layers that play, and an interim edge without a measurement stays at or below them | `migrate-below-on-a-thin-link` |

**Cause.** Only a measured capacity migrated, and only in a hand-over. A new link begins on the lowest layer, and without feedback it then counts as unlimited.

**Cost.** A session that has a lower backup sends a lease at each change of layer.
