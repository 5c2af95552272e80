# An origin lost frames from 32 senders, with cores idle

State: fixed

**How it showed.** With the default role on three cores, 48 senders of 2.2 Mbit/s lost 30% of their frames or more. The log said `no-repair` of them.

**Cause and fix.** The tree's turn was a channel, and is now a mutex. An origin that is really full refuses senders, and a loss after its own socket has overflowed is called `origin-overloaded`.
See [origin-capacity.md](../origin-capacity.md).

**Tests.** The schedules `origin-fills` and `origin-overflows`, and `TestASenderIsNotBlamedForWhatTheOriginsSocketDropped`. The collapse itself depends on how long real threads take to wake, so no test shows it.
