# Overload on a starved machine broke P1 at a witness

State: fixed
Found by: a model, while it measured overload

**How it showed.** `tidewater` ran twice at 1.7 times its capacity, on a machine with a load average of 117. Both runs were void, with the lab 3 s behind, and broke P4 and P6. One also broke P1 at a witness, and P7.
A witness breaks both if a packet is simply missing: the wire has a hole, and the witness asks for it.

**It did not show again.** These runs had six cores of a Xeon guest whose host took over a third of their time. The edges logged every packet that a lease dropped, and there were none. P1 and P2 held in all.

| Edges | Viewers | Starved by | The audience lagged by |
|---|---|---|---|
| 5, not pinned | 1,700; 2,300; 3,000 | The load alone | 0.1; 1.9; 14 s |
| 5, not pinned | 700; 1,500 | Three and two busy loops on each core | 0.7; 19 s |
| 3, pinned | 2,600 | The load alone | 64 s |
| 3, pinned | 900; 1,500 | Three busy loops on each core | 3.4; 3.3 s |
| 3, pinned | 1,200 | Three pauses of the lab for 3 s | 8.8 s |

Seven of the nine broke P4 to P6, and six broke P7 at the senders. Those were up to 55 s late themselves, and were asked to repair what they then sent in a burst. That is the starved lab's doing.

**Two causes were found by reading,** and each gives just that verdict. We do not know which one struck.

| Whose | Cause | Now | Test |
|---|---|---|---|
| The edge's | A session checked its packet lease only before a tick. If no new lease had been granted, the tick that crossed the limit numbered its packets, and the transport dropped them. When the grant came, the session went on behind a hole. That needs grants to be 2.5 s late while renewals are not, and a call carries only 128 leases | The session waits from 1,024 packets before its limit | `TestNoTickCrossesALimitThatIsNotRaised` |
| The lab's | What a witness's own socket had lost made the run void, but was also charged to the server. 8,500 viewers who are read 3 s late hold about as much as Linux allows all UDP sockets together | The witness is from then on judged like any viewer whose link loses packets. The run is void as before | `TestWhatTheLabsOwnSocketLosesVoidsTheRunAndIsNotTheServersFault` |

So a hole at a witness is now the server's, even in a void run.
