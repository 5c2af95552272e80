# The edges' health made every load hint longer

State: partly fixed
Found by: `TestLargeTree`

**How it showed.** In a fleet of 1,000 nodes an edge moved 21,162 bytes a second, against a limit of 20,000.

**Fix.** A hint without health is as short as it was. That covers edges of 0.7.1, and the test's edges.

**What remains.** A real edge of this release always reports its health, in 6 bytes or more, so a real fleet of that size is likely still over the limit. The test's edges should report it too. `Size` and `Watching` could be coded as differences from `Seats` and `Viewers`, and left out when they are equal.
