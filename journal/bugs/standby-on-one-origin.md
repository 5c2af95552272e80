# A primary and its standby ended up on one origin

Ids: senders-3, gate-4, last-1

State: fixed

Found by: a model tester (clients and connectors)

**How it showed.** After one origin's restart, both outputs of the `tee` recipe were on the other for good. Its freeze was then 33 s without a picture.

**Cause.** `origin=` is only a first choice, and an output reopens after a second, while its origin is still down.

**Fix.** The manual's URLs have the new key `apart`. An origin refuses such an offer while it has a live sender of the stream with another priority, so the door places it elsewhere, or the encoder tries again until an origin is free. The find's script holds a copy of the old URLs, and passes with the new ones.

At first any connected partner counted, so a backup with a dead camera kept the primary off the only origin (gate-4). Now it counts for its first 1.5 s, and then only while it brings a picture. Asking that it be on air or standing by was too strict: a standby is `starting` just when its primary looks for a new origin (last-1; `origin/partner_test.go`).

**Not taken.** Doing so for every sender: released set-ups with two encoders at one origin, or with one origin left, would be refused. Closing the standby once its origin is back: ffmpeg takes 30 s to notice, and an encoder with no loop is lost.

**Cost.** While only one origin is up, the stream has one sender, even if that is the lower priority. URLs without the key behave as before.

**Test.** `TestASenderThatKeepsApartWaitsForAnOriginOfItsOwn` in `internal/node`.
