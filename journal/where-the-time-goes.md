# Where the event's time goes

The run is described in [half-a-million.md](half-a-million.md#the-event-at-full-size).

**The next question.** That run fell apart at its loss burst, because [old loads singled every edge out](bugs/old-loads-single-every-edge-out.md). Does the fix hold on real processes?
The loads are that old only beyond 128 edges, each of which takes 37 Mbit/s and a share of a core before its first viewer. So the smallest fleet that answers it has 66 guests of 2 cores, with 100 viewers each. It runs the build before and the build after.
