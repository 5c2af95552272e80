# Our clients are told "busy" after a zone is lost with the only sender

State: open

Found by: a model tester, in 6 of 40 seeds

**How it shows.** Nine viewers lose their zone and their stream. While they ask again, one or two are told that viewers come faster than the edges admit them. They play once a sender is back, so only the reason is wrong.

**Cause.** Not traced. It shows with and without the backups' wait for a sender.

**Test.** `a-lost-sender-makes-edges-seem-busy` is an expected failure.
