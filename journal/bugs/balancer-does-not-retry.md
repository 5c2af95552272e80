# The shipped haproxy.cfg often did not retry an encoder's offer

Ids: tools-12

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** A door froze as ffmpeg published. haproxy answered 504, and ffmpeg exited, for 3 to 7 of about 15 offers.

**Cause.** haproxy sends a request again only if it had all of it when it chose a door, and ffmpeg writes the body after the head.

**Fix.** `option http-buffer-request`. An offer over haproxy's 16 kB is still not retried; those are browsers', which ask again themselves.

**Cost.** None measured.

**Test.** `TestTheBalancerRetriesAnOfferThatCameInTwoPieces` in `e2e/encoders`.
