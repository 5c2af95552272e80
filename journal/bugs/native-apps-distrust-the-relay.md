# The manual did not say that native apps distrust a relay with `--acme`

Ids: S9

State: fixed

Found by: a model reviewer, by reading

**How it shows.** By the review, libwebrtc outside a browser checks a TURN server's certificate against a built-in list that lacks Let's Encrypt's roots. An app that adds `relay=1` then gets no relay. Nobody has run that.

**Cause.** The list is the app's, so a door cannot change it. The manual offered the relay to every WHEP client.

**Fix.** `docs/watch/firewalls.md` says so, and gives the two remedies. It has no test.
