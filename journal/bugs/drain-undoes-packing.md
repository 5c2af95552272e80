# A drain sent viewers to an empty edge of a fleet that packs its audiences

State: fixed
Found by: the simulation, in seed 3 of `selective-migrate-drain`

**Cause.** A draining edge told its own clients to ask a door whenever another edge was much emptier. Where audiences are packed, edges are empty on purpose, so two of five viewers asked again instead of migrating.

**Fix.** The drain of such a fleet only migrates.
