# Newcomers who cannot connect make a rolling restart end every stock session

Ids: core-4 of 202fe6f4

State: fixed

Found by: a model tester, with real processes

**How it showed.** One of two edges had just restarted, and got only newcomers whose firewall let no media pass. The other was then drained, and closed all of its 18 stock sessions, although the first was within their reach.

**Cause.** After five sessions in a row had failed to connect, the empty edge doubted that viewers could reach it, and told its peers that it was not serving. They then proposed no hand-over, although a proposal checks the path to that very viewer.

**Fix.** If none of those viewers had ever connected, the edge also says that it is *untried*. Its peers still prefer other backups for new sessions, but hand it those whose viewers it hears.

**Cost.** It adds one optional field to a backup's replies. An owner of 0.8.0 ignores that, and behaves as before.

**Test.** The schedule `drain-beside-blocked-newcomers`.
