# A sender backs off after a drain

State: fixed

Found by: a test, seed 13 of `upgrade-and-roll-back` at ddb2d212

**How it showed.** Two origins were drained 0.2 s apart, and the picture stood for 1 s.

**Cause.** The Go publisher counted each short session as a failure, and doubled its pause before the next offer, even if a drain had ended the session.

**Fix.** A drain resets that count. The least pause of 0.2 to 0.4 s after a grant stays, so there is no tight loop.

**Test.** The schedule `origins-drain-in-turn`.
