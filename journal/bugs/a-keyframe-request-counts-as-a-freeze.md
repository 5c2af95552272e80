# A storm of keyframe requests freezes whole edges

State: fixed

Found by: `scale/event` with 160,000 viewers

**How it showed.** 6,055 viewers froze for up to 2 s in the loss burst, nearly all on 28 edges.

**Cause.** A viewer who asked for a keyframe, and had lost any packet in 20 s, counted as frozen. The peers' loads were older than the storm, so each edge believed that it was alone, and kept the next keyframe from its viewers for their next edge.

**Fix.** A request no longer counts. The alarm needs loads that were measured 0.3 s after the edge's own trouble began.

**Cost.** The alarm comes about 0.5 s later. That alone let a keyframe be requested and lost in 3 of 100 seeds of `unwell-edge`. An edge at which most viewers are troubled now spends no [routine request](../rationed-keyframes.md), which needs no word of its peers.

**Tests.** The schedule `storm-before-a-keyframe`, and `TestAFaultThatAllShareKeepsNoKeyframeBack`.
