# Our clients wait 15 s for a dead address

State: fixed

Found by: a model tester of the runbook (night-6)

**How it showed.** Two balancers shared a name, and the first one's machine was lost. `watch`, `publish` and the gateway took 15 to 18 s to connect.

**Cause.** Go's dialer tries the addresses of one family in turn, and gives the first of two half of its 30 s.

**Fix.** While that dial has not ended, the default client also dials the name's later addresses, 250 ms apart, and takes the first connection.

**Cost.** Each new connection takes 250 ms more for each dead address, since none is remembered.

**Test.** `TestADeadAddressOfANameCostsAQuarterOfASecond`.
