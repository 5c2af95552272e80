# A replaced sender's reconnect took the stream back

Ids: clients-1, pages-2, pages-3
State: fixed
Found by: a model tester (clients, pages)

**How it showed.** A publisher missed its goodbye, or was away while a spare was started. It published again, and the spare was told `replaced`.

**Cause.** A repeated offer looked like a new sender's.

**Fix.** Our publishers add `resume=`, with their first session's name and age. Offers and reports carry when each sender began, and among equals without a priority the one that began later wins, whichever session is the newer.

**Tries that failed.** A plain mark on repeats was dropped before it was built: a new sender that loses its session before it has had its turn must still win.
The age alone was not enough: the page's offer waited out the whole outage, and made it look 7 s younger. Origins now remember when a stream's last 16 senders began, and take the earlier time.

**Cost.** A reconnect wins only if its sender began over a second after the other. Encoders that know nothing of `resume=` count as new each time.

**Tests.** `TestAReconnectDisplacesOnlyAnOlderSender` in `treesim`; `TestAPublisherThatWasAwayDoesNotDisplaceItsSuccessor` in `node`.

Reconnects now carry a number in place of an age: see [the order of senders](../order-of-senders.md).
