# One unreadable picture at a layer switch in a hidden tab

Ids: K10; N87 of f187c207
State: open
Found by: browser-failover.md

It was [seen once](../browser-failover.md#one-unreadable-sample-at-a-layer-switch), and has no known cause. A further 133 switches in a hidden tab, on three crowded cores, gave 1,308 pictures, all readable.
Nothing was changed. No test can be made to fail on it; the hidden-tab test of `e2e/browser/failover.test.js` would fail if it came again.
