# A listener stays at an interim edge

State: fixed

Found by: a model tester of migration

The find is migrate-4 of f187c207. A viewer with only audio was never given back, so its losses were not repaired.

**Cause and fix.** `serveInterim` waited for a first picture. It now does so only while the main stream has video for the viewer. That costs nothing.

**Test.** Only the tester's script shows it.
