# Seats were miscounted

Ids: doors-4, record-5, doors-5, doors-6, field-10

State: fixed

Found by: model testers (doors; record; field)

**How it showed.** Vanished listeners, plain players and viewers of a stream that was off air kept a full edge's seats for 30 s. A replacement took a second seat. Newcomers who connected late passed `--seats`,
and with `replaces=` any limit. A viewer that acknowledged only video was sent nothing while the picture stood still.

**Cause.** Each kind of session had a rule of its own. Silence counted only from media, whether or not that called for feedback. `replaces=` lifted the limit and shared nothing. Any seat was taken again within the movers' limit.

**Fix.** `edge/seat.go` has one rule: a session holds its seat unless an answer is overdue. Only numbered packets call for feedback. A viewer that owes none and has been silent for 0.4 s is sent ICE checks, which every
agent must answer, so it always owes something. A seat has up to two holders, and is taken while it has one. A session that has never played takes a seat only within the newcomers' limit, and passes that standing to its replacement.
A drain ends the sessions that have no seat too.

**Not taken.** Learning each client's rhythm would have needed no checks, but a stock client may speak only every 5 s, which is longer than the promise.

**Cost.** About two checks a second for a viewer that sends no transport-cc. A client that ignores checks and is silent for 1.6 s loses its seat once, and on a full edge its media until it speaks. After that it has 7 s.

**Tests.** `seat_test.go` in `edge`.
