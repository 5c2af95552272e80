# A bad line and a restart let a holder back in

Ids: operator-22

State: fixed

Found by: a model tester (operator)

**How it showed.** A note without its `#` kept her out until the node restarted.

**Cause.** A running node falls back on its earlier list, and a starting one has none. `revocation.md` chose to start all the same.

**Fix.** `LoadRevocations` fails, and names the line.

**Not taken.** Holding every word of the line in doubt. A name in another encoding, or half a token, has no word that matches.

**Cost.** A node that crashes while the file has a bad line stays down until the line is mended. `status` and the alert name the line beforehand.

**Test.** `TestABadLineIsReportedAndLetsNobodyBackIn` in `control/token`.
