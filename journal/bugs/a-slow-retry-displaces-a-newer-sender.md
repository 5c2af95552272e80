# A slow retry displaces a newer sender

Ids: web-14 of f187c207
State: fixed
Found by: a model tester (pages)

Offers are dated by arrival. Retries now add the measured transit, which costs one more offer on paths over 0.3 s. Senders closer than that can still swap.
Test: `e2e/browser/succession.test.js`.
