# An offer of H.265 Main 10 is refused as no H.265

Ids: decoders-6 of 202fe6f4
State: fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** A WHIP sender that named its profile truly got 422, although the same pictures played if it named none. So did one of the high tier.

**Cause.** Only formats with the defaults were taken, so that an answer had nothing to repeat.

**Fix.** Both are taken, from senders and viewers, and the answer repeats them. A format with the defaults still comes first.

**Cost.** None.

**Test.** `TestAnAnswerRepeatsTheProfileAndTierOfH265`.
