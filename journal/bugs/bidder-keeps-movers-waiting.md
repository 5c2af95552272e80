# A sender that waited to go on air kept movers from their keyframe

Ids: recheck-5; N43 of f187c207

State: partly fixed

Found by: a model tester (a second look at the fixes)

**How it showed.** A sender that makes keyframes only when asked was on air. A higher one connected that ignores requests and has long groups. It was asked every 6.4 s without end, and movers waited 5.8 to 6.7 s.

**Cause.** Two connections may be one encoder, so only one is asked at a time, with a window at each change. A bid takes that turn for 5.8 s, and took it whoever was waiting.
The retries of never-asked-again.md made that recur, with no back-off.

**Fix.** Children say whether viewers are waiting for a keyframe. A bidder against a working sender does not take the turn, or gives it back, while they have just begun to (`letsViewersAsk` in `tree/standby.go`).
Until it has ignored two requests, it does so only for requests that follow 6 s without any, as a crowd of movers' do.
It does so once for each request of its own, so its turn always comes. From the fourth unanswered request on, the rest after each doubles, up to 96 s.
Movers' longest gaps were then 3.2 to 4.0 s, with the first kill at four points of the bidder's cycle.

**Tries that failed.** The wait at first ended 4 s after the run of requests began. A bidder then gave its turn up, and took it back just before the sender on air could use it. Now a request that it waits for gets its own 4 s.
Giving way to every new request put ordinary takeovers off by seconds, since viewers also ask in order to change layers, and failed three tests of standbys. Origins cannot tell those requests from movers'.

**What is left.** Where viewers ask all the time (or every few seconds, at a bidder's first two requests), or two crowds come within one of the bidder's requests, the bidder takes its turn all the same, and the sender on air is not asked for 5.8 s or more.

## Why no fix is possible

| History | What the origins see | Right answer |
|---|---|---|
| The bidder is another encoder | A connection that has brought no keyframe since its first | Go on asking the one on air |
| It is a second connection of the same encoder, which trails by up to 5 s or has lost a keyframe | The same | Ask only one, with a window at each change |

Asking both breaks the limit in the second case, and never asking the bidder keeps a browser off the air for good before a large audience. So its request is set between two windows, and viewers wait.
If it answers, its keyframe serves them. The long wait takes one that offers to take requests and then ignores or loses them.

After some 10 s, keyframes that only one has brought would make two encoders likely, and could spare the later retries their turns. That was not built: it is a guess against the limit, it cannot spare the first, and the retries soon come 100 s apart.

**Cost.** A takeover that needs a request may come up to about 10 s later. A sender that has lost four or more requests in a row waits longer for the next. Reports carry one more flag.

**Tests.** `TestASenderThatWaitsToGoOnAirLetsMoversAskFirst`, `TestASenderThatWaitsToGoOnAirAndIgnoresRequestsIsAskedEverMoreRarely` and `TestRequestsOfViewersKeepNoSenderOffTheAir` in `treesim`.
`TestAMoverAmongConstantRequestsIsNotKeptWaitingByABidder` is expected to fail.

## With permits

[Permits](../permits.md) replace `letsViewersAsk`. A bidder's request now takes one window from the sender on air, so that one goes unasked for about 4.5 s, where it was 5.8 s or more.
With `encoder=own` on either sender it takes none. The test that is expected to fail still does.
