# A node that was often held up never became ready beside a silent origin

Ids: none

State: fixed

Found by: a model tester (the node's tests under stalls)

**How it showed.** In virtual time, a cold edge that stood still for 0.3 s every second or two stayed `unfed` for as long as one origin or its seeds were silent.

**Cause.** It gives a silent origin 2.5 s to answer, and each pause of over 250 ms began that wait anew.

**Fix.** A pause that its links outlast only prolongs a wait that is under way (`awaitAgain`). One of a second or more still begins it anew, since the links must be dialled again.

**Cost.** None known.

**Test.** `TestAnEdgeThatIsOftenHeldUpDoesNotWaitForEverForASilentOrigin` in `treesim`.
