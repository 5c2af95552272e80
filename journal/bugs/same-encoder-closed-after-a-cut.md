# A connection of the same encoder was closed after a cut of its origin

State: fixed

Found by: a model tester

**How it showed.** One encoder had two connections and stated no trail, as the manual says. The standby trailed by up to 5 s, and its origin was cut off for 10 to 40 s.
At the heal it was closed with `needs-trail` in 11 of the first 16 seeds. Our publishers take that as final.

**Cause.** A report has only the latest keyframe on air. So the origin never heard of those that its standby had brought during the cut, and took them for 10 s without a match.

**Fix.** The samples on air now know of their latest gap. A standby's sample counts against it only if its match was due after that, by the trail of its last match.

**Test.** `TestAConnectionOfTheSameEncoderIsNotClosedAfterALongFault`, which passes 210 seeds.
