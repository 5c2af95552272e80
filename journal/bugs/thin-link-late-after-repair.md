# A viewer on a thin link runs just over 1 s late after a long repair

State: open

In the loss burst of `scale/event`, a viewer with a link of 3.5 Mbit/s and 2% bursty loss froze for 0.9 s. Half a second later its frames came 1.02 to 1.04 s behind live, for another half second.
A lost repair excused the first part, and the rest broke P6.

It was one of 1,760 such viewers in [two runs](../sizing-the-event.md), so a run of 400,000 would have about twenty, give or take a factor of several. It was not traced, and no test shows it yet.
