# A tied panel elects no living backup

State: open

Found by: model testers of the record of requests and of earlier leads

The finds are history-24, leads-6 and ledger-2 of f187c207. Stock viewers stayed dark although a backup had a feed.

**Cause.** `Tally.Winner` gives a backup nothing for half of the voters, and gives the owner the tie even if it reaches no origin.

No fix has been tried. `TestKnownIssues/an-unfed-edge-wins-a-tie` is expected to fail.
