import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { join } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';

// An origin asks a sender only every 32 s unless that answers the ICE check behind each request. Joins cause a request every 10 s.
// So the first has this long, and the next two together have as much again.
const WITHIN_MS = 25_000;

for (const browser of /** @type {const} */ (['chromium', 'firefox'])) {
  test(`${browser} gives receipts, and so is asked for keyframes again and again`, async (t) => {
    const cluster = await Cluster.start(t, { edges: 1 });
    const sender = await openSite(t, browser, cluster.door);
    await sender('publishNumbers', 'game', cluster.publishToken);
    await cluster.live('game');
    const call = await openSite(t, 'chromium', cluster.door);
    for (const requests of [1, 3]) {
      await until(`request ${requests}`, async () => {
        await join(call, ['game'], { token: cluster.token });
        /** @type {{senders: {requests_passed: number}[]}} */
        const fleet = await (await fetch(`${cluster.node('origin-1').admin}/fleet.json`)).json();
        return fleet.senders.some((each) => each.requests_passed >= requests);
      }, WITHIN_MS);
    }
  });
}
