# Edges stopped repairing under a slow encoder

Ids: field-5

State: fixed

Found by: a model tester (field)

**How it showed.** With an encoder at 0.8 times real time, a viewer with 2% loss got 11 to 16% of the frames.

**Cause.** A frame's delay was measured against the quickest of the last 10 to 20 s, so a slow clock read as seconds of lateness, and every repair was given up.

**Fix.** While the quickest frame comes later in each half second than in the one before, the sender runs slow, and its frames count as fresh. The viewer then got all frames.

**Tries that failed.** A memory of half a second: it also forgot a queue that forms at once on the uplink, which `TestLatenessCountsFromTheSender` needs counted.

**Cost.** A queue on the uplink that grows steadily is taken for a slow encoder. It takes 2.5 s to notice either; at first it took 1.5, [which was too soon](poor-links.md).

**Test.** `TestFramesOfAnEncoderThatRunsSlowAreWorthRepairing`.
