# An empty edge said `full` to those who waited for the start

Ids: doors-7

State: fixed

Found by: a model tester (doors)

**How it showed.** With `--max-mbit`, 400 clients that waited for a stream made an empty edge answer one offer in five with `full`.

**Cause.** An offer took a join's share of the path before it was read, and a refusal never gave that back.

**Fix.** The share is taken last, by `Join.BookPath`, when nothing but the seat is left to refuse. An offer that would find none is still refused unread.

**Cost.** Offers that wait together may all be read, and then be refused for the path.

**Since then.** [Credits and the ledger](../join-credits.md) have replaced `BookPath`. A refused offer books nothing in the ledger, and a door that has no credit repeats the edge's `not-live`.

**Test.** `TestRefusedOffersTakeNothingOfThePath` in `edge`.
