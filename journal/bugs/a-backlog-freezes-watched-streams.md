# Fetching one stream's backlog freezes the viewers of others

State: open

Ids: core-5 and core-7 of 46529776

Found by: a model tester, on real processes

**How it shows.** What reaches each edge is limited by a token bucket with a queue of 100 ms, and carries all streams with a quarter to a half to spare. Nothing fails.

- Ten streams are live, and twelve viewers watch one of 3 Mbit/s. A newcomer is the first to ask for another such stream, about 7 s after a keyframe. The twelve stutter for about 4 s, and freeze for up to 2.6 s. That showed in 5 runs of 5, and not with a keyframe every 0.5 s.
- Eight streams of 1 Mbit/s have keyframes 10 s apart, and a ninth ends. About 35 s later every edge takes up all eight at once. All viewers freeze for up to 6 s, and stutter for 15 s. That showed in 7 runs of 7, and not without the limit.

The machine was shared and overloaded, and its host stole up to 5%.

**Cause.** `RequestMissing` in `internal/cascade/upstream` asks for a backlog at 110 Mbit/s, and shares that evenly between feeds, watched or not. Its answers push other streams' live chunks out of the queue before the pace falls. When a fleet stops being selective, `feed.Set.SetDemand` wants every stream from its latest keyframe in the same instant.

**Not tried.** Repairing watched streams first, and slowing a backlog as soon as another feed has a hole. Taking up unwatched streams one at a time, at their next keyframe.

**Test.** `TestABacklogThatIsFetchedOverASnugLinkFreezesNoOtherViewer` in `internal/sim/treesim` is expected to fail. It has only the first case.
