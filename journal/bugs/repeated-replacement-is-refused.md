# A repeated offer with `replaces=` needs a seat of its own

State: fixed

Found by: a model tester of hand-overs

The find is last-2, and f187c207 has it too. A viewer whose answer was lost repeated its offer at a full edge, and got `full` for 5 s. Its old session played on.

**Cause.** The edge counted a partner that had never connected.

**Fix.** A later offer takes the share over from one that has not connected. The earlier one stays open, since a client that has sent one offer to two doors may be about to use it.
The first to connect gets the share, and any other that connects needs a seat of its own.

**The first fix had a hole,** which a model tester found (claim-7). It asked only whether the old session had a living successor. A spare answer that was used after that one had itself been replaced joined the seat for good, so ten sessions played on four seats.
The seat itself now lists its connected sessions, and admits one only beside the session that it replaces. `TestASpareReplacementCannotJoinASeatThatHasBeenPassedOn` shows it.

**Cost.** None.

**Test.** `TestAReplacementWhoseAnswerWasLostCanBeRepeated` and `TestOfTwoReplacementsTheFirstToConnectSharesTheSeat`.

**Review.** A model reviewer who did not write the change accepted that the second session of `TestASeatedViewerKeepsItsSeatForOtherStreamsButNeverHasTwo` connects. The old form required the bug, and the refusals that follow are unchanged.
That left repeats which connect late unchecked, until `TestASpareReplacementCannotJoinASeatThatHasBeenPassedOn`.
