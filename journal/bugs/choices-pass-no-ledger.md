# What a seated viewer added passed neither admission nor the ledger

Ids: brink-1, brink-2, brink-3

State: fixed

Found by: a model tester of the WebRTC path's limits

**How it showed.** Thirty of an edge's 70 viewers added a stream for which it had no room. All video stuttered for 12 s, and the edge then ended the sessions of the 40 who had changed nothing.
When 80 hidden players were shown again, or asked for the top layer, every other viewer froze for over 2 s.

**Cause.** A `PATCH` was checked only for names, its token and codecs. While a viewer wants only its lowest layer all its steps cost the same, so it stood at step 0, which then meant the top layer.
Its demand followed by a sixteenth in each plan, so the controller saw the load seconds later, and took it for a sender's burst.

**Fix.** `edge/sender/hold.go`. A line that opens is held until it is booked, and a choice states its demand at once, upwards and downwards.

| The viewer | Must first have |
|---|---|
| Adds a line, or takes back `drop` | A newcomer's room for its lowest layer, less what it drops in the same choice, and then as the next row. A stream that the edge has yet to fetch is priced when it comes |
| Shows a hidden line | Room in the ledger for three times the layer that it is due. Otherwise it begins on its lowest, with a mover's overdraft |
| Asks for a higher layer | Room in the ledger. Otherwise it stays as many steps down as fit, and the controller raises it |

The ledger now also knows what is left of a limit that was learnt.

| Option | Verdict |
|---|---|
| Refuse the whole `PATCH` | Not built. Our clients send all their wishes each time, so a page that follows a new stream could never show its hidden one again |
| Hold the line, and answer 204 | Not built. The viewer would have neither a picture nor a reason |
| Apply the rest, hold the line, and answer `full` | Kept. The line opens by itself, and the same request then gets 204 |
| Book three times the lowest layer of a line that is shown again, from the newcomers' room | Raised layers took that room first, and one of 27 players waited 2.6 s. Catching up yields to a full path anyway |
| Always begin on the lowest layer | Not built. Steps belong to the session, so adding a camera would lower the main picture on an idle edge |

At first a line with its room waited for the ledger without a bound. In 2 seeds of 200 an edge stayed slightly overbooked, and a player that had its seat back stayed dark. It now waits about 1.5 s at most.

**Cost.** On a full edge, a viewer who adds or shows a line can have its other lines lowered until the controller finds room.

**What is not covered.** A line whose stream comes later, and does not fit then, is held without a reason until the next `PATCH`. A backup opens a session's held lines without asking. Audio that is unmuted counts at once, but is not held.

**Tests.** The schedules `full-of-added-lines`, `full-of-shown-players` and `full-of-raised-layers`, and `hold_test.go` in `edge/sender`.
