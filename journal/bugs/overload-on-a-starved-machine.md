# Overload on a starved machine broke P1 at a witness

State: open
Found by: a model, while it measured overload

**How it showed.** `tidewater` ran twice at 1.7 times its capacity, on a machine with a load average of 117. Both runs were void, with the lab 3 s behind, and broke P4 and P6. One also broke P1 at a witness, and P7.

**Cause.** Not traced. It may be the starved lab's own doing. There is no expected failure. The first step is `tidewater --viewers 8500` on an idle machine.
