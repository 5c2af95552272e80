# A review of the whole code

The packages were written side by side, each against a contract. Afterwards all Go source but the tests was read in one pass,
first for faults and then for design. Tools backed the reading: the race detector, `deadcode`, a search for repeated lines, and a
listing of fields that are written and never read. Times below are from one core of a busy 32-core machine.

## Faults

| Fault | How it was shown | Now |
|---|---|---|
| An offer that repeated one RTX payload type beside a long `fmtp` line was read in quadratic time. A door passes a slow offer to further edges | 100 kB took 6.5 s | Each type is read once: under 10 ms |
| A transport-cc report could name 4,000 old losses in a few bytes, and each was visited | 17 µs a report, and a datagram holds dozens | Such runs are passed over: 0.1 µs |
| A NACK for a forgotten packet searched the whole history, and cost its viewer no budget | 83 ns each, and a datagram holds 6,000 | 4 ns |
| A viewer could have its line rewound without end, and each rewind sends a keyframe at once | 50 rewinds of 50 were granted | 8 at most |
| A session closed before it had settled, or just after, lost its DTLS goodbye: Pion wrote it after the TCP stream was closed | An existing test failed when repeated on two cores | Routes are removed after the goodbye; 600 passes of 600 |
| A rewind decided at the end of a visit took deltas already gathered for the new first packet | By reading; not reproduced | It is decided first |
| Stray DTLS from settled sessions took joiners' turns in the handshake lobby | By reading | It is dropped at once |
| A benchmark charged each trial with the lab's CPU time since the process began | By reading: the figure was worked out twice, and the wrong one won | Worked out once. Only the lab's own cost was affected |
| A secret file that broke the same way twice was logged once | By reading | Logged each time |

The first four have one cause. Every input was bounded in size, and the parsers were fuzzed, but nothing bounded the work that
a small input could ask for. A fuzzer does not find that: nothing panics.

## Suspicions that were wrong

- **SRTP state for forged SSRCs.** `Keys` counts a source only once a packet is authentic. Pion does the same, so nothing grows.
- **Plain-text DTLS alerts.** They neither end a settled session nor leak the goroutine that checks them. That now has a test.
- **Nonce reuse without RTX.** A repair equals the first sending byte for byte, and cannot lie far enough back to be taken for
  the next rollover.
- **Other slow offers.** Eleven kinds of line, each repeated to the size limit, took 22 ms at worst.
- **Data races.** The detector found none in the concurrent packages' tests, nor with real nodes built under it.

## Design

- `layers_test.go` pins the direction of dependencies. It found one breach: the lab imported the tree for the names of link states.
- Written once now: the mailbox (four copies), the admin client (three), and RFC 4571 framing, back-off, the two-span minimum,
  the units of a receiver report and the movers' quarter of the seats (two each). Also two test helpers.
- A dozen figures and methods that nothing read are gone, and as many files with two jobs are split.

Some likenesses stay, on purpose:

| | Why |
|---|---|
| H.264 cutting and reading in `lab/`, and its rule for a full fleet | The judge must not share a mistake with the server |
| Three hedged searches: a door's, a viewer's and a sender's | One ranks nodes by load, one runs in virtual time, and one races whole handshakes. The two clients share their delay and back-off |
| SDP in `offer` and in `dial` | Both parse with `pion/sdp`. One refuses all that is doubtful in an offer; the other takes any server's answer |
| RTCP read in place at the edge, and by `pion/rtcp` elsewhere | Only the edge has thousands of peers |

## Strangers

**Forged addresses.** A check proves who wrote it, not where from, so a viewer could aim its stream at anyone. We had thought that an
ICE-lite server cannot ask for consent. It is not expected to, but every full agent answers a check that is signed with its password.
So before media moves to another host, that host must return a random id. Asked on every session for one run, Chromium and Firefox
answered 34 times of 34. Asking always would cost each join a round trip; the first path needs none, as the handshake must be heard there.
A new port on the same host is followed at once, as before.

**Places for the unproved.** TCP refused the newest connection when 1,024 waited, and the link port dropped the oldest handshake. One host
could win at either. Both now share a `Foyer`, in which the source with the most places loses its oldest.

## A second reading

All that changed after 0.2.0 was read again in the same way. Each of the first four has a test that failed before.

| Fault | How it was shown | Now |
|---|---|---|
| Each origin took its own eight edges that had lost their relays. With zones these were different ones. An edge that only an idle origin had taken called itself fed, and so held its viewers before a still picture | The simulation, in 3 seeds of 3. The test of that limit had equal links, and only counted the edges | An origin also takes an edge that stays fed for a second while it asks. That needs no new message, so it holds for old edges too. The limit is in effect eight for each origin in the fleet |
| The layer on which to enter a new publication was forgotten if a visit came between the old one's end and the new one's beginning, as when an origin is drained | A cursor's test | It is kept until a frame is taken |
| That layer was known by its slot, where another sender may put its biggest picture | A viewer of the lowest layer got the highest | A bigger picture is not taken for the same layer |
| Repairing keyframes on credit undid the bound on refused NACKs: an empty budget no longer ended the search | 17 ns for a forgotten packet, where it had been 4 | 2,048 look-ups in 20 ms for each viewer |
| The governor kept one verdict twice, and the manual had an old limit on movers' handshakes | By reading | Mended |

For the first, the edge could instead have called itself unfed while any origin kept it waiting. That was not built: with two different eights, none of the sixteen would play.

Suspected and found sound by reading: an origin that wakes to its children's reports of deafness (a pause resets its count), the new flag in a report that an old
node reads (unknown bits are ignored), and the collector's pace (only the program sets it, and only if `GOGC` is unset).

## Left open

- A flood from over a thousand addresses still displaces real clients. At the link port they can be forged; it belongs on a private network.
- A viewer who forges another's exact address and port takes that one's feedback until its next check.
- Offers that never connect hold a seat for 6 s each. At a public door only the limit on requests under way slows that.
- An offer now queues before its body is read, so over HTTP/1 the door may not notice that its client has gone meanwhile. Its seat is then held for those 6 s.
- A peer that makes Pion's reader hang holds up its shard's other handshakes for 20 ms, once for each session.
