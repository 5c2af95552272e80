# One lost keyframe request kept a sender off the air for good

Ids: order-1
State: fixed
Found by: a model tester (the fixes to order and takeovers)

**How it showed.** A sender that makes keyframes only when asked was to replace another, or to come back after an outage. One request was lost. It was never asked again, and was said to ignore requests.

**Cause.** One unanswered request marks a sender as ignoring them. Its bid then no longer claimed the turn to ask, and only answers clear the mark.

**Fix.** The gate says when such a sender is worth another request: 4 s after the last, or later as its own doubt doubles. The bid then claims the turn again. After one answer, one more request is made to clear the mark.

**Tries that failed.** None was built. Claiming the turn all the time was rejected: the sender on air could not be asked while an encoder that really ignores requests waits for its keyframe.

**Cost.** Each lost request delays the takeover by 6.4 s or more, and by 6 s more if a sender with a priority has also lost its chain. During each try the sender on air cannot be asked for about 6 s.

**Tests.** `TestASenderWhoseRequestsWereLostIsAskedAgain` and `TestAPrimaryThatLostARequestInAnOutageComesBack` in `treesim`.
