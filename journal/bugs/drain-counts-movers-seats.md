# A drain did not warn that stock viewers would find no seat

Ids: shift-3

State: fixed

Found by: a model tester (the operator's tools)

**How it showed.** With two edges of 20 seats and 24 stock viewers, a drain gave no warning, and 4 then heard `full`.

**Cause.** The room was counted with the seats for movers, which take a ticket.

**Fix.** A second warning says how many fit without one. An edge does not know which of its viewers will show a ticket, so it names the condition.

**Cost.** It is also given when all viewers are our own clients, which do fit.

**Test.** `TestDrainRisks`, whose case of the movers' seats had expected no warning. It failed without the fix, and the script passes.
