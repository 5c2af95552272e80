import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { until } from './support/wait.js';
import { plays } from './support/watch-page.js';

test('a page waits for the start at an address without its token, and then for its turn in the crowd', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, 'about:blank');
  /** @type {import('playwright-core').Request[]} */
  const requests = [];
  page.on('request', (request) => /\/streams\//.test(request.url()) && requests.push(request));
  await page.addInitScript('Math.random = () => 0.3');
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}`);
  const shared = () => requests.filter((request) => /\/streams\/cup\/./.test(request.url()));
  await until('three shared looks', () => shared().length >= 3);
  assert.equal(requests.length - shared().length, 2);
  assert.ok(shared().every((request) => !request.headers().authorization));

  // The door's answer stands for a crowd that it needs 6 s for.
  await page.route('**/streams/cup/*', async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), spread_ms: 6000 } }));
  await page.evaluate("window.reasons = new Set(); setInterval(() => reasons.add(player.viewer.refusal?.reason), 50)");
  await cluster.send([{ stream: 'game' }]);
  await plays(page, 'game');
  assert.ok(await page.evaluate("reasons.has('queued')"));
});
