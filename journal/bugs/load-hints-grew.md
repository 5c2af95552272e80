# The edges' health made every load hint longer

State: fixed
Found by: `TestLargeTree`

**How it showed.** In a fleet of 1,000 nodes an edge moved 21,162 bytes a second, against a limit of 20,000.

**Fix.** At first a hint without health was made as short as before, which only let the test's edges pass, since they reported none. They now report the load and health of a large event, and the limit is the same. An edge of such a fleet gets 8 loads in a round, where it got 24, and [each zone's totals](../zone-totals.md).
