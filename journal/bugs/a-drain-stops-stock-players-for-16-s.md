# A drain stops stock browser players for 16 s

State: fixed

Fixed. An edge ended a session with a DTLS close_notify and then ignored its checks. Chromium leaves `connectionState` alone until ICE fails, and stock players watch only that.

For 30 s after a viewer's session has ended, its checks now get a signed STUN error 403 (RFC 7675, section 5.2). A page that joins again on `failed` then had a gap of 2.6 s in one run, where it had 16 to 18 s.
The node must still be there for Chromium's next check, so a drain lasts 3 s past the end of the last such session. Clients that offer `a=spillway-overlap` act on the goodbye, and are not waited for.
Senders get no 403, since ffmpeg is known to exit on silence and was not tried with an error.

`TestAnEndedSessionsChecksAreForbidden` covers it. Firefox's reaction was not measured.
