# A change of layer stepped back

Ids: field-13, field-12, media-5, media-6, K2

State: fixed

Found by: a model tester (media, field); K2 in one-timeline.md

**How it showed.** Viewers who changed layers got up to 75 pictures again: after one layer had stalled for over 2 s, after the uplink had stalled for about 2 s,
after a layer had paused with its clock stopped, when two layers counted from one timestamp and began apart, and with wrong reports and staggered keyframes.

**Cause.** The timeline acted on its best guess and kept its doubt to itself. Each layer decided alone whether lateness was a jump of its clock. A correction that
was known and pending counted for nothing. One equal timestamp outranked true reports for good. The skew was capped at 600 ms. At the edge, a viewer that was skipping
stale frames ignored the skew altogether.

**Fix.** All that speaks against an alignment travels with the frames, uncapped. Where the evidence fits two histories, it covers both.

| Evidence | One history | The other | Safe in both |
|---|---|---|---|
| All layers stand still, and go on with the next timestamp | The clocks stopped | The path held the frames | Move all by one amount, from one picture, and only once the frames have shown which (stale-frames-taken-for-live.md) |
| One does | Its clock stopped | It is late | Do not move it. Its frames carry the lateness as *slip*, until it catches up or a report corrects it |
| Timestamps match, and reports or arrival disagree | A shared clock | Chance | Timestamps refine other evidence by 250 ms at most, and the disagreement is doubt |
| Keyframes have never met | They are staggered | The reports are wrong | Skip 250 ms, or the distance of the first keyframes |

A viewer skips its last frame's slip, and the greater skew of that frame and the keyframe. A mover takes both from the cached frames at its cursor.

**Tries that failed.** One number for both kinds of doubt: a big keyframe that comes late then carries its own lateness, and nobody could ever rise to it.
Believing timestamps at once after a jump: a layer that had gone back by 700 ms matched another's recent ones. Letting one meeting of keyframes clear the doubt: a requested keyframe
that followed a periodic one by just the error met it, and `layers-apart` stepped back in about one seed of 200. It now takes two in a row. Holding frames back by the newest frame's skew alone:
where each keyframe said more than the frames before it, the change never came.

**Cost.** A change waits while lateness and doubt exceed 1 s; for good, if a sender's reports contradict its arrivals by 1 to 10 s and its keyframes do not settle it (one-layers-doubt-on-all.md). A sender whose keyframes never meet costs 250 ms
or more at each change. Chunks have one more field.

A sender that was back within a second, with layers over 1 s apart, repeated pictures too (K2's third case): a viewer skipped at most 1.25 s of a layer that opened late. An edge now remembers how far apart the last publication's layers were, and skips that.

**What remains.** The case below. It takes in a mover at an edge that never had the last publication, which knows no more of its layers.

## Why no fix seemed possible

| History | Timestamps | Reports | Arrival | Keyframes |
|---|---|---|---|---|
| The layer is in step, and its keyframes are staggered by s | Its own base | None, or level with the others | Level | s after the others' |
| It is late by d, its reports are missing or stamped as it leaves, and it is staggered by s − d | The same | The same | The same | The same |

The first needs no skip and the second one of d, which has no bound. Only the pictures differ, and layers of other sizes cannot be compared without decoding them.

- A longer skip is paid at every change by every sender that staggers, and fails at the next larger d. Up to 250 ms is covered, and up to 1 s if the layers began together.
- Never changing layers leaves a viewer whose link narrows without a picture. It does not cover a mover either, whose cursor does not say which layer it watched.
- A request would put a keyframe on one picture in every layer, but only if the encoder obeys and its layers share one control; such keyframes already count as evidence.

**Tests.** `TestNoChangeOfLayerCanStepBack` (ten faults, each seen to fail), `TestALayerWhoseClockStoodStillIsLeftWithoutAStepBack`, `TestAViewerThatSkipsStaleFramesAllowsForTheSkew`, `TestNobodySeesAPictureAgainIfThatSendersLayersAreSecondsApart`,
and the schedule `layers-apart`, of whose 60 seeds 21 broke P2 before. `TestALateLayerThatLeavesNoClueCannotStepBack` was expected to fail.

## The fix that ended it

Layers that nothing ties together now have the sender's trail as their skew ([trail.md](../trail.md)), and that test passes up to 2.5 s. The manual requires that keyframes which leave together show one picture.
