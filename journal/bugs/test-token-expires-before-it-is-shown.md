# A test's token could expire before the page had shown it

State: fixed

Found by: CI, where `a publish page whose token has expired outlives a false alarm` timed out once

**Cause.** The test was wrong. A token ends on a whole second, so one signed with `--ttl=1s` lives between 0 and 1 s. If the origin saw it too late,
the page rightly went back to its earlier token, and had no reason to say that its token had expired.

**Reproduced** with a token that had 33 ms left: the page said "The new token was refused", and the test failed at CI's line. A first try, which only aimed at the end of a second, missed.

**Fix.** The token is signed for 6 s. The test checks that the origin has accepted it, and then waits for its end. It also renews once more at the end, as its name had always said.

**Not chosen.** Rounding the expiry up would let a token outlive the time that its signer asked for.
