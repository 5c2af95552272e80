# A token's limits, beside nodes that know of none

**Problem.** A token could not sell a time, a list of streams or a quality. The claims `until`, `streams` and `max_layer` do. But a node of 0.7.1 skips whatever it does not know, and skipping a limit gives access. And a session without limits was to send the bytes that it sent before.

## How the terms travel

| Option | Verdict |
|---|---|
| Fields in `WatchRequest` and `Holder` | No. Backups have those by position, so every session's introduction and leases would grow. An old edge would skip them |
| Clamp the layers at the door and at each `PATCH`, and leave the sender alone | No. The viewer's own wish would be lost, so a renewal to a better token would change nothing for a stock client |
| **A call of their own for the offer and for a renewal, and a key of their own in each lease** | Chosen. An old edge fails the calls. The sender has one more operand where it finds a stream's top layer, and no new case |

An old edge is never introduced to such a session. That is checked as the request to it is made, since that names the process, and an edge can be rolled back at its address. So a session that began without terms cannot take any by a renewal: its backups may be old. It ends after 25 s, as one with a narrower token always has.

## Old doors

A door checks a token alone. If one of 0.7.1 accepts it, no newer node is asked, so only a token that it refuses is safe.

| Option | Verdict |
|---|---|
| New doors refuse tokens with limits while old nodes run | No. Clients would go on to the old doors, which ignore the limits |
| Sign them with HS512 | No. Strict libraries refuse our key of 32 bytes for that |
| Never accept limits with `"action": "watch"` | Safe, but every site in every later release would pay for one upgrade |
| **`"action": "watch-limited"`, which means the same** | Chosen. `spillway token` writes it. Tokens under a JWKS are refused by old doors anyway |

**What is left:** a site that signs HS256 tokens with limits and `"action": "watch"` while it still has a door of 0.7.1. That door [ignores the limits](bugs/old-door-ignores-limits.md), and no newer node can stop it.

## HLS

A cache shares a rendition's playlist among all tokens that pass `access`, and a door cannot know which of `video0` to `video2` is the largest. So the index puts `max_layer=` in the addresses, the packager refuses a higher rendition at such an address whoever asks, and `access` passes a limited token only with that parameter. A cache with the old rules refuses such tokens.

**A wrong guess.** I took a refused late line for harmless. The Go client had already dropped its other streams by then, and played nothing. It now knows the token's list from the answer, and refuses the wish itself.

**Another.** `max%5Flayer=1&max_layer=0` got the top layer out of Varnish, which had the second value checked and the first served. The parameter may now be given only once.
